# Buffering in the collector

## Problem

A PMU sends each frame once. The cluster can refuse writes for longer than a takeover: while its journal is full, or while
it is down as a whole. A collector of 5,000 streams at 120 Hz receives 2.4 MB/s.

## Options

Only the last was built; the others were rejected by arithmetic.

| Option | Outcome |
| --- | --- |
| Rely on the client's write buffer | 256 MiB last under 2 minutes, and then reception blocks. A restart loses all of it, and the collector cannot start while the cluster is down |
| Write every frame to a local log, and send from the log | One path, and a kill loses least. But it writes 200 GB a day to a substation computer's disk, and a disk fault stops a healthy system |
| Keep frames in memory, and spool those that stay unacknowledged for a second | No disk writes in normal operation. A disk fault matters only together with an outage. A kill during an outage loses about a second |

## A kill during an outage

The third option lost up to 1.3 s on SIGKILL, and the next start said nothing. A shorter spool delay would cost ten synced files a second
throughout an outage, and still lose that delay. Each batch is now also written to a file that is not synced, and removed when the batch is acknowledged or spooled.

| One 50 Hz device, cluster unreachable, five alternating kills on a loaded host | Frames that were sent and not stored |
| --- | --- |
| Before | 380 to 1,180 ms, with no message |
| With mirror files | 40 to 100 ms, and an error at the next start |

The objection to the second option does not apply: in 17 s of healthy operation, the kernel canceled 2.32 of the 2.37 MB that were written (`/proc/PID/io`; file system metadata is not
counted), and a disk fault is only logged. What remains is the batch interval, which is shorter than a restart. One kill left an empty mirror file, which was
reported as a corrupt spool file; such a file is now removed. At 2,000 devices the first version took 12 ms for each batch, because it joined
batches and allocated 10 MB; without the join and with a reused buffer it takes 0.7 ms (single runs on a loaded host).

## Details that mattered

- Frames are buffered in the device's encoding with their configuration: 4 bytes for a float and not 8, and a spool file needs
  no other state.
- The sender does not wait for acknowledgements, so one stalled range does not delay the other streams. Entries that are
  already submitted must therefore be spooled too. If a spool file joins submitted and unsubmitted entries, all of it is sent
  again: repeating a suffix of the writes in order leaves the same final values.
- The first version applied the CFG-3 factor and angle offset to float phasors. Wireshark applies them only to integers.
  The standard's text was not available, so floats stay unconverted and the factors become tags, which loses nothing under either reading.
- A damaged FRAMESIZE can claim 65,535 bytes, which is 24 s of a small PMU. The splitter looks past an incomplete frame for a
  valid one with the known IDCODE, so only the damaged frame is lost and no later one is delayed.
- With one blocking read for each frame, 250 devices at 120 Hz took 2.1 cores, three quarters of it in
  scheduler wake-ups and system calls. A TCP reader now sleeps until shortly before the next batch, and the kernel buffers
  meanwhile. That took 0.64 cores, on a shared host whose other load differed between the runs (`BenchmarkCollect`).
