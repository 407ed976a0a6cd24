# The upgrade emptied a snapshot of a deleted stream, and its undo

**Found by** an independent model tester. Release 0.4.0 stored `north::pmu1/VA`, a snapshot and the deletion of the stream. After the finalization, the snapshot returned 0 of 1,000 points by that name, the undo did not find it, and a restored stream had another name.

**Cause.** The listing of former names read only the live streams, and every read trusted its record.

**Fix.** It has three parts, because release 0.5.0 may already have stored the record, and the name may since have got a stream with a placement key.

| Data | Fix |
| --- | --- |
| Snapshots | One that has an unrecorded stream and no keyed one resolves its names as before the listing. A record for the whole cluster could not give one name two IDs |
| Undo logs | The listing includes them, and a selection by name also finds the deletions of the former ID |
| A record of 0.5.0 | Format version 6 adds the missing names. They are reserved first, because a write to the derived ID between the check and the addition would become unreachable by its name |

**Cost.** A node reads the names of a partial or an old snapshot once, when it is first opened. Format version 6 has `reserved_names`. Until its finalization, the undo of an unrecorded stream is refused.

**What remains.** If the name has a newer stream, an undo restores the former one as `NAME@UUID`. In Go, `WithSnapshot` makes no request, so such a snapshot needs `OpenSnapshot`, and a client of 0.5.0 must read it by ID.

**Test.** `TestStreamsThatWereDeletedBeforeTheListing`.
