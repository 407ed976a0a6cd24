# A live frame is sent after a fixed wait

## Problem

An EMS expects a concentrator: one frame for each period, with every station in it. Subscriptions deliver batches of 50 ms in no order
between streams, and a node can be missing for seconds. A late device must be flagged without delaying the others.

## Options

| Option | Result |
| --- | --- |
| Send a frame when it is complete, or at the wait | Not built. One silent device raises the latency of all others to the whole wait, and frames leave in bursts. |
| The same, but stop waiting for a device that was late | Not built. After a takeover, the first device that returns releases frames for which the others would have been in time. |
| **Send each frame at its time plus the wait** | Chosen. The latency is constant and depends on no device, node or receiver. It costs the whole wait, and needs a synchronized clock. |

Other choices:

- **All fields are floats.** Collected floats then arrive bit for bit. Calibration is applied, because CFG-2 cannot state a factor for a float.
- **A station with any missing value is flagged.** Without a placement key, its streams arrive from different nodes. Streams that a change of the device's
  configuration has ended would flag it forever, so they are omitted at the start.
- **A selection that exceeds a frame is refused**, not divided: the receiver must be configured with each IDCODE anyway.
- **A replaced IDCODE is a hash of the prefix.** With consecutive numbers, a new device would give one station's identity to another.
- **A replay belongs to its receiver**, so nobody misses the start, and a slow receiver is waited for.

A wrong guess: a status stream is not its own status stream, so the first version sent each as a station of its own. The round trip through the collector found that.

## Measurements

`BenchmarkPublish` in `test/outputtest`: 2,000 devices with 21 streams, written every 50 ms, in four outputs with a wait of 500 ms, for 20 s.
The command has one thread. It shares two cores of a busy virtual machine with the writer, the receivers, two nodes and three replicas. Every unflagged value was right.

| Rate | Cores of the command | Flagged, in each run | Worst delay after the wait |
| --- | --- | --- | --- |
| 30 | 0.15 to 0.18 | 1.7%, 0, 7.3% | 193 ms |
| 60 | 0.21 to 0.24 | 0, 0 | 61 ms |
| 120 | 0.31 to 0.35 | 17%, 97% | 292 ms |

At 120 Hz the two cores are saturated, and values reach the command after the wait. Whether one core suffices there with a cluster on other machines is not measured.

A lookup of each stream of each change took 43% of the command's time. One lookup for each shared slice of streams took 60 Hz from 0.39 cores to the figures above, and 30 Hz from 0.26.
Those earlier figures are single runs.

## On a quiet host

One later run gave the command a core of its own on 32 cores. At 120 Hz it used 0.44 of that core, flagged no device, and was at most 26 ms late.
