# The write path only adds to the buffers' queue

## Problem

One mutex guarded all buffers of a node, and taking it also [applied the queue](deferred-apply.md), up to 32 MiB. Three paths
reached it while other connections waited: an acknowledgement that found the queue full, the freeze of a flush, which runs as a
completion of the journal, and the removal of a range under the lock that orders all writes. The last blocked the event loop for 3 s.

## Options

1. One queue for each range. A frame has a column in many ranges, so each request would take many locks. It was not built.
2. Keep one queue, and let it also carry the addition and removal of a range, and the position of a freeze. Whoever applies the queue
   performs them. A full queue holds back admission, on the connection's own goroutine. Each range has a mutex for its buffers, so
   that a snapshot delays the application only at the streams of its range.

The second was chosen. A query still waits for the application of the queue, once, because it must see those writes.

## Result

Three alternating runs of each version, on 32 cores with a load average above 30 from other work. The differences are within that noise.

| | Before | After |
| --- | --- | --- |
| `peer --scale 0.5 --duration 8s`: M points for each CPU second | 3.44, 4.32, 3.88 | 3.80, 4.27, 3.76 |
| The same: M points/s | 24.4, 30.1, 28.9 | 28.2, 33.8, 20.4 |
| `fleet --scale 0.125 --duration 10s`: CPU seconds of the nodes | 9.8, 9.7, 9.5 | 8.7, 9.0, 10.2 |
| The same: p99 of an acknowledgement, ms | 14.7, 16.6, 24.5 | 21.9, 9.6, 27.3 |
