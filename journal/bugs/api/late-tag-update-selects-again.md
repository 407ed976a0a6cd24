# A late attempt of a numbered update of tags changed streams that matched only later

**Found by** an independent model tester, in release 0.5.0.

**Symptom.** A proxy delivered the first attempt of `PATCH /v1/streams?prefix=` after its retry had got 200. It set the tag `scale` of a stream that was created since, and reverted a later update.

**Cause.** Each attempt selects again, and each stream has its own mark. A stream that the acknowledged attempt had not selected had none.

**Fix.** Before the reply 200 to a request with a filter, the gateway stores a closing mark in every range. An owner skips an update whose range has that mark, and looks it up atomically with the update's position in the journal.
The journal has the mark on a deletion from a reserved stream that never exists, so no stored format changes.

**Rejected by reasoning.** One mark in one range, looked up before the updates, leaves a race with an attempt that pauses after its lookup. A mark with a digest of the selection is exact,
but it fails every retry of a request that has changed the tag by which it selects.

**Cost.** A numbered update with a filter writes one small mutation to each range. An owner of 0.5.0 stores and reads no closing mark.

**Test.** `TestNames/LateTagUpdate`.
