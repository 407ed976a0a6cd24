# Resumable catch-ups, and the load of subscribers

## Problem

A subscriber must converge from any cursor that it has received, and each connection must advance its cursor. The [first design](subscriptions.md) treated a catch-up as atomic, and broke both rules.

- A catch-up can repeat an old deletion. If it ended there, the next one could know more exactly what was new, and omit the points: up to 514,000 after a takeover,
  and 1,000 of 1,001 after a flush with an earlier stamp had committed.
- Connections that were shorter than a catch-up repeated the same points for ever.
- A selection by tag used only the present tags.

## Repeated deletions

| Option | Objection |
| --- | --- |
| Lower the cursor before a deletion | A program can apply events and then resume from an older cursor. |
| Delete only the gaps between the stored points | It needs a deletion for each point. |
| Keep the exact stamp of each unflushed deletion | Inherited slices have no stamps, and every commit would pay. |
| **Make every later catch-up cover the interval** | It can resend the deleted intervals of one more flush. |

Only the last was built. Two things can narrow a catch-up. At most one flush of a range is in progress, so a node covers the deletions back to the previous mark.
The position in the journal exists only in a connected client, which now forgets it at a repeated deletion. Nodes ignore the positions of older clients.

## Restores

A restore can return to a root whose marks or tombstones are less merged than those that an interrupted catch-up used. No random seed showed that, but a scripted test
lost points for each of the two. A third test showed that a subscriber could receive an undo that was not yet acknowledged, and that the restore then discarded.

| Option | Objection |
| --- | --- |
| Refuse the cursors of earlier generations | Subscriptions are promised to continue through a restore. |
| After a restore, cover all that any merge could have deleted | That is the whole history of a stream that was ever deleted. It does not cover the undo. |
| **Send such changes only from a root that a checkpoint has** | A catch-up then needs the object store, and the config store if the root is under 10 s old. |

Only the last was built. It applies to the flushed changes of a stream with recorded deletions, and costs a node at most one checkpoint for each of its flushes.

## Progress in the cursor

A catch-up now has one order, so its progress is a stamp and a key. It still reads 32 streams at a time, and sends the prefix that is complete.
The cursor holds runs of ranges with equal stamps, and up to 16 keys. All live ranges get the same stamp, so a takeover costs about 2 runs for each of its ranges.

Clustering the stamps anew for each cursor would be smaller, but can lower the stamp of a range. A program that resumes from that cursor, and later from an older one, would keep an overwritten value.
So a recorded stamp never decreases. Beyond about 1,200 scattered ranges, the cursor records only a prefix, and a reconnection repeats the others from the log.
That repetition had strict priority, so a shorter connection made no progress, and without new writes the log never dropped it. A catch-up now gets one page in nine.
The prefix itself can alternate between two stamps. If it then does not fit, all of it gets the lowest stamp that it has reached, which only merges runs.

With connections of 3 s, a catch-up that had not advanced in 45 s now ends after 5 connections.

## A replay that overtakes a catch-up

A new owner could skip the delivered part of a slice only while that was pending. If the replay ended first, the whole flush interval had one new version, and was sent again. A unit test shows that.
We took it for the cause of a delivery stall of 4.1 s in `fleet-subscribe-crash`, which had repeated 824,000 points. That guess was wrong: the workload itself resends about that many.

| Option | Objection |
| --- | --- |
| Delay the replay for subscribers | No reclamation may wait for one. |
| Store a version for each segment | It needs a flush for each, or a new format. |
| **Keep the last 8 blocks of each replay in memory** | It does not help a node that had no subscriber, or after the new owner's first own flush. |

## The catch-up of a whole fleet

After an object store outage, a takeover and a restore under `fleet-subscribe-crash`, the subscriber still lacked 64 M of 158 M points when the benchmark's 30 s ended.
The client rebuilt its cursor from all 16,384 ranges after each page, and each range repeated the log from the start of its slow batch. The cursor is now rebuilt after
128 bytes for each range, and a batch has about 8 pages. With both changes, 36 M points remained, and the profile showed the benchmark's own record of the deliveries, which now uses tiles.
The next run, on a less busy host, delivered every point, the last after 41 s. The remaining bottleneck is not isolated.

With these changes and the one above, the stall without a restore was 1.0 s. Each figure is from one run on a shared host, whose load average fell from 87 to 53, so no gain is attributed to one change.

## Former tags

The log alone would cover a disconnection of milliseconds, but not one that spans a flush. The catalog therefore keeps former tags with their versions.
It first forgot them silently in three ways:

| Forgotten | Now |
| --- | --- |
| In a takeover, a value that was set and replaced within one segment | The stored delta lists the replaced tags. |
| All but the last 32 of a stream | A wildcard for the key, or for the stream, replaces them. An error would have ended the cursors of all other streams too. |
| Those older than 30 days | They expire the cursors that need them. |

Several deltas for one stream in a block would have needed no new field. But the released filter reads only the last one, and a deletion of the stream discards the earlier ones.

## What the simulation found

It now compares each key at each cursor, ends connections within a batch, and resumes from older cursors. Of 600 seeds, 23 then failed.

- A stream was deleted between two pages, and the rest of its scan delivered nothing. Each page now repeats that deletion for its own interval, which left 3 failures.
- In 1, the first cursor was later than mutations in the queue, as it could be in the released client. The client now discards those and restarts at the cursor.
- In 2, a subscriber never finished a large batch. Batches now start at one mutation, and double.

The 100 random seeds do not find the two losses above when their fixes are removed, so each has a scripted scenario. Drawn page sizes find a cursor that skips a record after a full page in 38 of 100 seeds, instead of none.

## Load

A fleet wrote 10,000 streams to 4 nodes with 1 or 2 processors, on a host with other load. The table has the longest write, of one run for each cell.

| HTTP subscribers | Without admission | With admission |
| --- | --- | --- |
| 128 slow ones, to all streams | 8,282 ms and 7 seals; 638 MiB | 106 ms; 456 MiB |
| 10 fast ones, to all streams | 407 ms and 1 seal; they read 256 MB/s | 133 ms; they read 74 MB/s |
| 400, to 20 streams each | 1,356 ms | 313 ms |

The second column also has at most 16 snapshots for all sessions, smaller queues from the ninth HTTP subscription on, and a generated decoder. They were not measured separately.

The next table is for the 400 subscribers, in two pairs of alternating runs for each change. It omits their first 5 s, in which a write still takes 220 to 250 ms.

| Change | Longest write in 5 s, before | After |
| --- | --- | --- |
| Space the wake-ups of more than 8 sessions | 198 to 271 ms; they read 22 to 23 MB/s | 159 to 236 ms; 27 to 30 MB/s |
| Call `runtime.Gosched` after a wait for a slot | 163 to 213 ms | 86 to 145 ms |

The guess that the number of messages caused the stall was mostly wrong. Go runs a woken goroutine next, so the tasks passed their slot along ahead of the writes.
Garbage collections of 70 to 90 ms on one processor remain.
