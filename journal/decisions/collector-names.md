# The cluster decides who owns a collector's stream name

## Problem

Two stations with one name, or two definitions of one channel, must not share a stream. Release 0.4.0 read the stored tags before its first write. With a write-only token it could not,
and mixed them (L11). Its lookups ran in one queue, so damaged metadata of one device delayed all (S23).

## The plan that cannot work

The plan was to derive names from only the device file and the configuration frame, while ordinary devices keep their plain names. Consider two histories:

1. A device has always had the scale 3.
2. It had the scale 2, which is stored under `VA`. It now has the scale 3.

A collector with an empty spool directory has the same file and frame in both. It must write to `VA` in the first, and must not in the second.

## Options

| Option | Outcome |
| --- | --- |
| Qualify every name, unless the device file assigns the plain one | No I/O, but each new installation gets `PMU@60/VA@b71f314a.magnitude`, and programs that follow the manual break |
| The first definition that a spool directory sees is plain | No I/O, but a second or reinstalled collector mixes silently, which 0.4.0 avoided with a token that could read |
| Create the stream, and then read who owns it | Chosen |

The first creation of a stream wins, so unlike a read before the write, this has no race between collectors. `DescribeDeclarations` lets a write token read only the tags that identify the owner.
Owned names are cached in the files that 0.4.0 used for write-only tokens, so those need no migration. `resolutions.json` is not needed, because the cluster has the same answers.
Each device is looked up separately.

The costs: a write token can learn whether a stream exists, and its calibration and bit names. A new device, or a channel with a suffix, waits in the spool while its metadata cannot be read.
The cache is not told when streams are deleted.

## W13 is undecidable

A stream of a release before 0.4.0 has no tag `definition`. It has the tag `scale=600`, a collector has an empty spool directory, and the device declares the scale 2.

1. The device always declared 2, and an operator corrected the tag to 600. The channel belongs in that stream.
2. The device declared 600, and has changed to 2. The channel must leave that stream.

The cluster, the directory and the frame are equal in both. The collector separates the channel and warns, because that can be undone, and mixed values cannot.

A review agreed. The store keeps no history of tags, so no query separates the two. The case is an assumption in `docs/guarantees.md`, and its test checks the documented remedy.
