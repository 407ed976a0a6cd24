# An etcd learner failed the requests that the voters were answering

**Found by** an independent reviewer (a model), and shown on real processes by an independent tester (a model).

**Symptom.** With a learner in `--etcd` and a round trip of 100 ms between the members, requests took up to 148 attempts, and healthy nodes were sealed.

**Cause.** A request is repeated on the next member every 20 ms. The first error of any call was final, so the learner's immediate refusal canceled the calls to both voters.

**Fix.** Only the error of the first call is final, or an error that describes the store: a compacted or a future revision. It costs nothing.

**Test.** `TestRefusalOfALearnerCancelsNoCallToAVoter`.
