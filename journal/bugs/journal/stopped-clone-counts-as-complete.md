# A stopped clone counted as complete at another address

- **Found by** two independent testers (models): one by reading the code, the other on real processes.
- **Symptom.** A clone took over the address of a running replica, and acknowledged writes. After the loss of another disk, the original started at a new address. Queries silently omitted 55 of 192 acknowledged points.
- **Cause.** The original had saved the clone's start token in its checkpoint, at its exit or from a peer. The next start therefore did not recognize it as an outdated copy.
- **Fix.** A replica stops at a state that shows a later start of its disk, also in a peer's checkpoint, and does not save that state.
- **Test.** `TestStoppedCloneIsRebuiltAtAnotherAddress`.
- **Limit.** A copy that starts [at the registered address](reverted-disk-counts-as-complete.md) needs other evidence.
