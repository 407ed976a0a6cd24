# A read-only spool kept its backlog, and stopped a restarted collector

**Found by** an independent model tester.

**Symptom.** After ext4 had become read-only, the readable backlog was never sent, and a restart exited with `recover spool`.

**Cause.** Every file was opened for writing. An unreadable marker of the previous process was fatal, although it is only a report.

**Fix.** On a read-only file system, a file opens for reading, and each change fails with the original error. An unreadable marker is logged, and counts as an unclean stop.
An unreadable cache of names is still fatal, because without it a channel can continue under another name.

**Test.** `TestFileOfAReadOnlyFileSystemCanBeReadButNotChanged`.
