# The collector never got the new configuration of a device that answers only while stopped

- **Found by** an independent tester (a model).
- **Symptom.** After such a device added a phasor, none of its frames was stored. It received 60 requests and no stop command.
- **Cause.** Unanswered requests were counted only before a session's first start command.
- **Fix.** Every unanswered request counts.
- **Test.** `TestStreamingDeviceThatIgnoresRequestsIsStopped`.
- **Cost.** The device sends nothing between the stop and the start command.
