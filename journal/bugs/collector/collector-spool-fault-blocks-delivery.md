# A fault of the spool disk blocked delivery to a healthy cluster

- **Found by** an independent tester (a model), by reading. Another showed the EIO case on real processes.
- **Symptom.** One spool file that failed with EIO blocked all later frames, and the next start. While a spool write hung, acknowledged frames stayed in memory until it was full.
- **Cause.** The sender retried the head of the queue without end. The removal of entries was suspended during a spool write.
- **Fix.** An unreadable file leaves the order and is retried separately. Renaming it as corrupt was rejected, because the error can be temporary.
  Entries are removed during a spool write, and the file replaces those that remain.
- **Test.** `TestUnreadableSpoolFileDelaysOnlyItsOwnFrames` and `TestAcknowledgedFramesLeaveMemoryWhileASpoolWriteHangs`.
- **Cost.** The frames of such a file arrive after later ones.
