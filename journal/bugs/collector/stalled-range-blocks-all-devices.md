# One stalled node stopped a collector's delivery of all devices

**Found by** an independent model tester.

**Symptom.** One of two nodes died while the config store had no quorum. After 27 s, no frame of the devices on the healthy node was delivered. With a spool of 8 MiB, those devices lost 18,732 frames.

**Cause.** All devices share one `Writer`. The writes to the stalled ranges filled its buffer, and the sender's only goroutine then waited for space. The spool treated only failed writes as blocked,
and never shrank a segment with a pending one.

**Fix.** The sender tracks the progress of each device. Once the devices without an acknowledgement for 1 s have a million points in flight, their batches are postponed. Postponed batches are resent as a part of the backlog,
and no longer all at once. A segment is shrunk although it has pending writes. The buffer is always 64 MiB, because it no longer bounds the queue after an outage.

Two options were rejected without being built. A `RetryTimeout` would fail every write on a link that needs longer for the buffer. A share of the buffer for each device would never complete a segment that exceeds the share.
The budget of a million points keeps frames in order through an ordinary takeover, which matters to alarms.

**Cost.** After a stall beyond that budget, live frames overtake the postponed ones, and a segment that was partly written is sent twice. The CPU time of 2,000 devices was not measured again.

**Test.** `TestStalledRangeDelaysNoOtherDevice`. The tester's script then showed a lag of 0.1 s and no loss, also with the small spool.
