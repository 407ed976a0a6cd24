# Concurrent token commands undid each other

- **Found by:** an independent tester (a model).
- **Symptom:** 16 parallel revocations succeeded, and 7 or 8 of their tokens remained.
- **Cause:** each command read and replaced the file without a lock.
- **Fix:** it holds a lock of the operating system on the file's directory, or on `FILE.lock` on Windows, which a crash releases.
- **Test:** `TestConcurrentChangesOfATokensFileAllTakeEffect`.
