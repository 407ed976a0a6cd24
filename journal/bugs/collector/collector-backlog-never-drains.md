# A redundant collector of 300 devices never sent its backlog

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With 7,200 streams at 120 Hz and a round trip of 20 ms, the spool of one of two collectors grew by 3 MiB/s from its start, with no fault.
- **Cause.** Each device's backlog took two queries, one device after another. A round took longer than its frames had taken to arrive, so later frames were late too.
- **Fix.** Up to 32 devices are compared at once. A round still holds at most 32 MiB, so the same limit returns with more devices or a longer round trip.
- **Test.** `TestBacklogsOfDevicesAreComparedConcurrently`.
