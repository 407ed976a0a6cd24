# The collector assigns frames to runs, and reads no points

## Problem

The collector of 0.4.0 chose a stream for each frame: the device's own, or `overlapN` if it believed that the time was used. That belief came from a set of saved
times, from guesses about kills and gaps, and from a read before the write. A wrong "unused" replaced a frame, and a wrong "used" diverted a correct one.
Fourteen known issues (L11 to L16, W14 to W19, and parts of S23 and W13) were cases of that, and over twenty entries in `journal/bugs/collector` had each moved the boundary between the two errors.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| A conditional write | The owner must read the tree before each acknowledgement |
| The first arrival wins | Owners see different orders, so one time could have the magnitude of one frame and the angle of another |
| Streams for each collector | It doubles the storage, and a restarted collector must still guess |
| Runs, which the store keeps apart | It changes the storage formats, and a collector needs format version 5 |

## Decisions

- **A mutation kind, not only a field.** Nodes and replicas of 0.4.0 ignore an unknown field, and would store a run as an ordinary write. They refuse an unknown kind.
  That refusal is permanent, so the client turns its exact message into a retryable one. Against a real 0.4.0 cluster, the new collector stored no point and kept its spool.
- **One random ID for each run of each device.** A common ID for all devices of a process was considered, for wider batches. Each device has its own layout, so it
  would save nothing, and a device that is removed and added again in one process would reuse an ID.
- **The limit counts the runs that start in one second of the device's clock.** A limit on runs for each second of real time was rejected: wrong timestamps or a reversed burst of
  datagrams open many runs without any conflict, and would send correct frames to files. Only many versions of one time harm the store.
- **No duplicate detection.** A copy gets a needless run, which has no conflict. That removes the fingerprints and their file.
- **Files of earlier releases are sent as runs too.** They were not yet compared with stored points, so an ordinary write could replace another collector's frames.
- **An import of a capture writes runs.** That removes its comparison with stored points, which refused such a capture.

## One spool

The queue had entries in memory, a mirror file for each batch, spool files, and rewritten copies of the waiting frames, with an order between them, because the last write won.
Runs make order irrelevant. A segment is now one file, which is appended without a sync, and is synced only if it is still there after a second.
Sending from the file alone was rejected again, as in `collector-buffer.md`: a disk fault must not stop a healthy system.

- The waiting frames keep a file for each device. In the segments they would retain the frames of all devices for a minute or more. The file is now a log of the input in its order.
  The earlier copy omitted a configuration that was not yet evaluated, which was L17.
- The first version kept a whole segment for one blocked device. With ten devices and a small spool, that fills the spool with acknowledged frames, and then drops those of healthy devices.
  Such a segment is now replaced by its unacknowledged batches.
- The random test of the spool found that a clean stop reported success although the sync of a recovered file had failed.

## Results

`test/collectortest`, with two collectors, 50,000 frames, clock steps, and kills of collectors and nodes. Everything ran on two CPUs together with six busy loops.
The test confirms only the frames before a barrier, so the counts are below 50,000. For 0.4.0 it read the overlap streams instead of runs, and the token could read.

| Release | Seed | Restarts of collectors | Confirmed frames | In no stream |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1 | 43 | 40,123 | 21. Two `.undecoded` files existed, and were not examined |
| 0.4.0 | 1, again | 40 | 36,917 | 0 |
| 0.4.0 | 2 | 40 | 38,812 | 0 |
| 0.4.0 | 3 | 38 | 39,964 | 0 |
| Runs | 1 | 52 | 43,574 | 0 |
| Runs | 2 | 52 | 42,982 | 0 |
| Runs | 3 | 44 | 44,257 | 0 |

So this does not reproduce L16 reliably, and the case for its fix is the invariant. With ordinary writes instead of runs, the test fails.

`BenchmarkCollect`, 250 devices with 20 streams at 120 Hz, on four CPUs of a shared host, alternately and against the same new servers:

| Collector | Cores | Peak memory, MiB |
| --- | --- | --- |
| 0.4.0 | 0.53, 0.56, 0.59 | 104, 112, 113 |
| Runs | 0.35, 0.40, 0.39 | 106, 107, 113 |

The gains of the single changes were not measured. One run with 2,000 devices stored every point with 1.05 cores; the four CPUs then limited the simulated devices to 3.9 million points a second.

The package had 5,682 lines without tests, and its successors have about 4,780. The estimate was 1,500 fewer: the spool is not shorter than the queue and its mirrors, and the lookup of names stayed.

## Found by the review

Each has a test that failed before its fix.

| Defect | Fix |
| --- | --- |
| After an outage had filled the spool, one blocked device kept it full: no segment could be replaced, because the replacement needed space first | A replacement is exempt from the limit. One of a segment without a file replaces it at once |
| Once a blocked device's own frames had filled the spool and the memory, the frames of all devices were dropped: 11,480 of 20,000 of a healthy one | With a full disk, blocked schemas get half of the memory |
| Each repeated load of a 0.4.0 spool file opened a run. After 256 refused writes, the file's first frames counted as a stopped clock, and were skipped | That limit does not apply to such files |
| With a full spool, `last_batch` could be later than the first lost frame. It was the time at which a record was appended, but its frames can have waited for a configuration, or for a paused process. A replacement that could not be written also advanced it | A record has the time of the preceding write of the files, or of the oldest frame that was held then |

The last fix alone did not help after a pause of 3 s just before the spool filled: about 240 frames were lost over 1 s before `last_batch` in three of three runs, because the first batch after the pause
preceded the reading of the socket. The time therefore also lags by four batches. Only a script on real processes checks that. It stays a time of the collector's clock, so frames that the network delayed have earlier timestamps.

These held on real processes: two collectors of a UDP device with reordering and duplicates, through 19 kills, truncated and zero-filled open segments, takeovers and outages (7,200 of 7,200 frames, no conflict);
two collectors that claimed 20 names with different definitions at once; streams that were deleted while their names were cached; and device names with `::` and `@`.
