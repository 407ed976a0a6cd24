# Bounding a congested replica

## Problem

In [four long runs](random-faults.md#long-runs-collapsed), replicas reached 20,000 descriptors and exited as if their disks had failed.
One of them had logged only 170 aborted handshakes by then, so established connections leaked.

A reader that waited for the rewrite of a segment ignored its cancellation, and so kept its connection. Admission slowed that rewrite. The reader
timed out, and returned on a new connection, whose handshake added to the congestion.

## Reproduction

Three replicas shared one core, with 400 descriptors each and TLS. 16 nodes took 2.4 M points/s, and three of them were killed every 5 s, four times. One run each:

| | `53ab325` | With this entry and the [transport's changes](connection-storms.md) |
| --- | --- | --- |
| Most descriptors of a replica | 400 | 119 |
| Aborted handshakes | 1,634 | 0 |
| Result | All three replicas exited | Worst write stall 588 ms, and every point read back |

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A background rewrite must wait for admission, and a reader must not wait for it | Never pause it; let the reader repeat the work; pause it without locks | The last. The paused builder stays with the segment, and a reader finishes it. Up to four paused builders add to the memory of six running ones. |
| Responses of readers that have stopped | A limit on calls; a memory pool | The pool, which disconnects stalled readers only when others need their memory. With a limit on calls, queries would wait behind replays. |
| A new file finds no descriptor | Return a retryable error; reserve descriptors | The reserve, and then a wait. An error would need a way back from each half-done free, checkpoint and append. |

A failed `open` also marked an intact segment file as damaged. A reader now gets an error, and asks another replica.
The log kept each of its files open, and now keeps one.

## Released records in the log

The quota and the segment files returned within 225 ms of a release in the run above. But a released record stays in the log while another record of its file is live.
A congested replica postponed or throttled that record's rewrite without a limit, and in a test with a fake clock the file outlived 60 s.
After 45 s, one rewrite at a time now runs outside of admission. What that costs live writes was not measured.

## The start

A start read the log twice on one thread, copied each record into new memory, and decoded every mutation to find the epochs that it checks against
the config store. It now reads eight files at once, decodes only the layouts, and keeps only the uncommitted records.

Each writer's presence connection retried every 200 ms, and was refused after its handshake. That is 320 handshakes a second for 64 nodes. A starting replica now holds those requests.

From the start of the process until it was ready, with a log of 520 MB on a shared disk, 16 writers and TLS, in three alternating runs:

| `03c6bea` | Now |
| --- | --- |
| 1.90; 1.88; 1.66 s | 0.50; 0.52; 0.41 s |

The time still grows with the log. An index in each log file would end that, but is a new format. Accepting appends before the scan would skip the check of the epochs.

## The reads of a replay

Each inherited range took three reads of the object store, so a rack took 16,000, or 5 s of an S3 server that answers 3,000 a second.
The former owner has written all of those blobs to one object. A replay now reads that in parts of up to 1 MiB. For a node with 625 streams, after four flushes of 5 minutes:

| Inherited ranges | Requests before | Now | KiB before | Now |
| --- | --- | --- | --- | --- |
| 256 | 765 | 1 | 797 | 706 |
| 86 | 255 | 1 | 267 | 697 |
| 22 | 65 | 1 | 68 | 690 |

A node's own flushes keep their separate reads, so that one slow request delays only one range.

With 150 ms for each S3 request, 512 ranges were released after 2,951 ms in `89c00c8`, 2,825 ms in `03c6bea`, and 980 ms now. Each is one run.
