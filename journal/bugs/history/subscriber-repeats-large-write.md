# Short connections never deliver one large write to an HTTP subscriber (open)

- **Found by** an independent tester (a model).
- **Symptom.** With connections that were cut after 3 MB, a subscriber received the same 75,776 of 1,000,000 points again and again. It missed nothing silently: its cursor did not advance.
  Without a fault, a consumer that needed 2 to 3 s for each event was disconnected, and received the write up to three more times.
- **Cause.** A cursor advances by whole mutations, and one of 262,144 points is 10 MB of events. Each connection keeps the node's change log, so no paged catch-up starts until other writes evict that entry.
- **Fix.** None was tried. A position within a mutation needs a new format of cursors.
- **Test.** `TestSubscribe/CursorAdvancesWithinALargeWrite`, an expected failure.
