# A limit on the body blocked a webhook for good

**Found by** an independent model tester.

**Symptom.** 400 simultaneous alarms are 149 KB. A webhook with a limit of 100 KiB received none of them, and no later one.

**Cause.** Each retry sent up to 1,000 events again. Likewise, one stream that the cluster refused blocked the stored changes of its whole rule, which a review found.

**Fix.** Each failure halves the request, and each success doubles it. A single event that gets 413 loses its tags. The events of a refused stream move to a queue of their own.

**Test.** `TestWebhookWithALimitOnBodiesReceivesAllEventsInOrder` and `TestRefusedEventsMoveToTheirOwnQueue`. No test has a real cluster refuse the stream.
