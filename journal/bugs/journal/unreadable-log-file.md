# A replica did not start with a log file whose reads fail

- **Found by** an independent reviewer (a model), by reading.
- **Symptom.** One bad sector in a log file makes the replica exit at each start, until an operator empties its disk. Nothing is lost.
- **Cause.** The recovery fails at any read error.
- **Test.** `TestLogOpensWithoutAFileWhoseReadsFail` was an expected failure.

## An automatic rebuild: built and undone

The replica skipped the file and rebuilt its disk, if the other members were a majority of complete disks. Two independent testers (models) each lost 160 acknowledged points with that,
on real processes, after a read error that was only transient and the loss of one other disk:

- Members that were down or destroyed counted as complete. The replica then asked them.
- A disk without a checkpoint skipped that check. It was then repeated just before the store opened.
- A member that is cut off from the nodes lacks records, but reports itself complete. The file was deleted at the start of the rebuild, which repaired nothing while the seal was blocked.

The earlier behavior lost nothing in these cases, so the change was undone. A sound one must keep the file, and read it again, until the rebuild has ended.

## The fix: a retained gap

The replica starts without the file, and never reuses it. It keeps its disk ID, so no rebuild begins, and the ordinary repair fetches the missing records.
For each journal from before its start, it refuses seals until that journal's writer has reconnected, as if it were still down. An abstention would not do: once all members reply, a seal
counts abstaining disks too. It also refuses an attestation and the inspection of a restore. The file is deleted once the replica abstains for no journal and lacks no committed record.
If the error was transient, the next start reads the file as usual. `TestUnreadableLogFileCannotShortenTheJournal` covers that.
