# Subscriptions, `changes` and writes by name missed a stream with an ID of its own

**Found by** an independent tester (a model), partly in the unreleased fix of [names](stream-names.md).

**Symptom.** A resumed subscription by name, and `changes` by name, never reported the deletion of such a stream. A subscription that preceded it received nothing.
A write by name created a second stream, after which a query by name returned 1 row of 1,000.

**Cause.** A name is resolved once, among the streams that exist, and a write does not resolve it at all.

**Fix.** A subscription refuses such a name, and states the `id`. `changes` also resolves the name in its snapshot.

**Still open.** The write, and the subscription that precedes the stream. Both would have to ask every range about each name that does not exist yet, so one
unavailable range would stop the creation of all streams, and a token without the scope `read` could create none. Even then, two concurrent first writes could both succeed.
Only an index of names, in the range of each name, would be sound, and the clients of earlier releases do not maintain one.

**Attempt.** The gateway checked the names of a JSON write as it checks those of a deletion. That refused the write of the test. On real processes, however, a plain write
to existing streams then got 503 after a takeover in an outage of the object store, because the check needs their metadata. That breaks a guarantee, so it was not kept.

**Tests.** `TestQuantityRules/OwnIDs`. `TestNameFollowsAStreamWithAnIDOfItsOwn` is an expected failure.
