# Checking histories of real processes

## Problem

Comparing the final data with the acknowledged writes misses a stale read, a point that disappears for a while, a reordered retry that a later write
hides, and a refused write that was stored. These need the call and return times of every operation.

## The model

A plain linearizable register rejects correct histories. The client resends a write whose outcome is unknown, so one call can take effect twice,
around another producer's write. The model gives each acknowledged write one final effect, in its producer's order, and lets a read observe any write
that has been called and has not had its final effect. A failed write has no final effect, and stops being observable when a later write of its
producer has one. It therefore adds no operation to the search. The cost is that the checker cannot tell a retry from a server that applies a
pending write twice.

Only overwritten keys go to Porcupine. A read of points that are written once would add an operation for each point, and for those two comparisons
of times are exact. A history of 907,000 writes and 72,000 reads was checked as part of a 7-minute test.

## Can the tests fail?

Each line is one temporary edit of the servers or the client.

| Edit | Test | Detected by |
| --- | --- | --- |
| No read barrier | Node without its journal group | `lost` 16, `order` 1. The test that pauses a node passed. |
| No seal check on replicas | Replicas alone fence a resumed node | `stale_owner` 70, `lost` 887 |
| Resend in reverse order | Paused node | `order` 32 |
| A sent write fails as "not stored" | Whole cluster killed | `not_stored` 27, `duplicate` 6 |
| Commit at one replica | No majority | A write was acknowledged. |
| No abstention after a restart | Seal waits for the only replica that remembers | The seal was not blocked. |
| Free segments without a release | Killed node | No segment file appeared. |
| No repair of single records | Replicas replaced one after another | Not established: the test failed while it waited for the scrubber. |

Two of these edits passed at first.

- Without the seal check, a resumed node read its seal from the config store before any write arrived, and stopped by itself. The test now cuts it off from
  the coordinators before the pause.
- The reversed resend left a wrong value, which the next overwrite replaced within 160 ms, usually before a read. Keys lived for 2 s. They now live for 100 ms,
  so that the final read sees the outcome of most bursts.

## What the tests found

No run lost or duplicated a point or returned a wrong answer. Four defects were stalls or exits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Reads stalled for over 30 s with one node cut off from the coordinators in one direction | It received its assignments, so it looked current. Its commit was retried for ever, so it reported no failure. | The node reports a blocked request, and the leading coordinator seals it. The stall is about 6 s. |
| Reads stalled for over 30 s when one survivor's uploads failed | It was sealed only after a peer had flushed, and the peers had finished their replays before its first failure. The first version of the test failed the uploads at once, and passed. | The controller asks a peer to flush. The stall is about 13 s. |
| On overloaded processors, the producer whose writes expire made no progress for 30 s | Each expiry ended the connection, and under continuous writes one occurs every 50 ms. | Expiry keeps the connection. The tests require an acknowledgement on each of its streams. Two substitutes were weaker: a producer whose writes expire after 3 s passed three of three scenarios with a client that sends nothing after its first expiry, and reading the writes back does not show that one was acknowledged. |
| A node that started during a partition exited | It dialed its own address once. | It retries. |
