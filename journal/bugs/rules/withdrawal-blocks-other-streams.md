# One withdrawal froze the streams of all of a rule's alarms in an outage of the object store

**Found by** an independent model tester.

**Cause.** The deletion of the withdrawn point waits for its audit entry, at the head of the rule's only queue.

**Fix.** A withdrawal moves to the queue `store/RULE/withdrawn`, and the later events of its stream follow it while it waits there. Deleting in the background was rejected, because a late deletion could remove a change that was found again.

**Cost.** One more transaction. Streams with a withdrawal still wait for the end of the outage. Webhooks never did.

**Test.** `TestWithdrawalDelaysOnlyTheLaterEventsOfItsStream`.
