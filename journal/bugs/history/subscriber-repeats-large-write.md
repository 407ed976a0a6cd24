# Short connections never deliver one large write to an HTTP subscriber

- **Found by** an independent tester (a model).
- **Symptom.** With connections that were cut after 3 MB, a subscriber received the same 75,776 of 1,000,000 points again and again. It missed nothing silently: its cursor did not advance.
  Without a fault, a consumer that needed 2 to 3 s for each event was disconnected, and received the write up to three more times.
- **Cause.** A cursor advances by whole mutations, and one of 262,144 points is 10 MB of events. Each connection keeps the node's change log, so no paged catch-up starts until other writes evict that entry.
- **Fix.** We had assumed that a position within a mutation needs a new format of cursors. But stamps are nanoseconds, so each write now takes 16 of them, one for each sixteenth of its frames.
  The node forwards a large write in parts, each with its stamp. That alone failed the test twice. The client joined the parts into one batch, which has one cursor; a large mutation now ends a batch.
  And the cursor has the lowest stamp of all nodes, of which an idle one reports every 100 ms, so the whole write arrived first. A link now waits for the others between two large responses, for at most 200 ms.
  That delays a large live write by up to one heartbeat, and limits no throughput, because a link that lags never waits.
- **Tests.** `TestSubscribe/CursorWithinLargeWrite` and `TestShortConnectionsFinishALargeWrite`. The simulation draws pages of a few points, so it divides most writes.
