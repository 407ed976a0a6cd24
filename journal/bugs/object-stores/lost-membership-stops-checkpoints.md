# The loss of one object of one byte stopped all checkpoints

- **Found by:** a model, from reading the code.
- **Symptom:** without its object `memberships/…`, the last synchronized store counted as emptied. It could not leave, so the journals filled.
- **Fix:** a node stores the object again if the store has its location object, and a head that is current and attached. An emptied, reverted or exchanged store lacks one of those.
- **The same evidence elsewhere:** two nodes confirm each other on an empty volume too, and then stored the location object there, which would have vouched for it. That upload now needs a head.
- **Tests:** `TestLastSynchronizedStoreRegainsOnlyAMembershipThatItHasLostAlone`, `TestEmptyVolumeReceivesNoLocationObject`.
- **Cost:** none while the object exists.
