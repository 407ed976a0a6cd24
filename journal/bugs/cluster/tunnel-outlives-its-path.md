# A tunnel stayed open after the direct path had recovered

**Found by** the CI, in which `TestUnreachableOwnerIsServedThroughAnotherNodeUntilItsPathRecovers` failed once. A developer (a model) saw the same failure in one of two runs on a busy host.

**Symptom.** A node still forwarded for a client 30 s after that client's path to the owner worked again. No write was lost.

**Cause.** A change of the path closed only the tunnels that were idle at that moment. Either of these cases explains the failure.

- A subscription that had reconnected through the tunnel, as after a handoff, kept its call, and so the tunnel, without a limit.
- A query that had read the old path just before the change opened a new tunnel, which then stayed idle for 30 s.

**Fix.** A change of the path ends a forwarded call of a subscription, which resumes at its positions. Each call on a replaced path closes the idle tunnels when it ends.

**Tests.** `TestSubscriptionLeavesItsTunnelWhenTheDirectPathRecovers` and `TestQueryThatIsSentAfterItsPathChangedLeavesNoIdleTunnel`.
