# The collector's memory grew while one device waited for a query

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A new device waited during damage to metadata. With `--memory-size=16MiB`, the collector of 40 other devices grew by 7 MiB/s.
- **Cause.** One verification kept all batches of an entry until the last was acknowledged, but only the waiting ones counted against a limit.
- **Fix.** The written and the waiting batches have separate verifications, and the waiting ones are copied out of their spool file.
- **Test.** `TestWaitingDeviceKeepsNoAcknowledgedFramesInMemory`.
