# Exports were missing from the audit log, or from its filters

- **Found by:** an independent model tester. The manual had listed the first two rows as limits.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A killed node lost up to a minute of entries, also of actors that had made one export | Entries waited for a shared timer | The first read of a stream by an actor [waits for its entry](../../decisions/durable-export-entries.md) | `TestFirstReadOfAStreamIsStoredBeforeItsReply` |
| Windows, single points and analyses as JSON had no entry | Exports were recognized by their path and format | The reader reports the streams of every query of data | `TestTokens/Exports` |
| Exports after SIGTERM were in no log | The recorder was flushed once, when the stop began | From then on each read waits for its entry, and the node flushes again after its last request | `TestExportsAfterTheStopAreStoredBeforeTheirReplies` |
| `audit --stream` omitted exports by `id`, by a list, by a filter, and RPCs of over 6 streams | An entry had the ID of a single `stream`, or 6 arbitrary ones | It stores all that were read. A subscription to a filter matches by its prefix | `TestStreamFilterFindsEveryExportOfTheStream`, `TestTokens/Exports` |
| `--action forget_collector` was refused | The list of actions lacked it | Added | `TestEveryActionIsAValidFilter` |
| A tag value was recorded in full | No limit | 256 characters, like other texts | `TestEntryOfATagUpdateHasLimitedTexts` |

The tester's two scripts pass.

- **Cost:** a first read takes one more write to the object store, and up to 1 s while that fails. Dashboards now have entries. An entry has 37 bytes for each stream.
- **Still open:** a killed node loses up to a minute of repeated reads, and [a second](first-reads-beyond-the-rate.md) of the first reads of an actor beyond 256 at once and one a second. Its own log has up to 256 of them for each actor.
  `TestKnownIssueKilledNodeLosesRepeatedExports` shows it.
