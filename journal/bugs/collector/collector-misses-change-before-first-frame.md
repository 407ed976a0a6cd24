# The collector misses a change between a connection's configuration and its first data frame

- **Found by** an independent tester (a model).
- **Symptom.** A device exchanged two channels just after it had answered a reconnected collector. All 140 later frames had the current in the voltage's stream.
- **Cause.** A configuration frame that preceded the first data frame after a break counted as having arrived within that frame's segment.
- **Fix.** Such a configuration is unconfirmed, and the collector requests another after the first data frame. Without an answer in 2 s, the first applies only if the change bit has no edge across the break.
- **Test.** `TestConfigurationBeforeTheFirstFrameIsConfirmed`, `TestUnansweredConfirmationStopsNoDevice`.
- **Open.** A device that answers no second request can still hide a change there, if the collector never saw its bit set. Nothing that it sends shows the change,
  and waiting without a timeout would store no frame of a device that sends one configuration. The expected failure is `TestKnownIssueChangeBeforeTheFirstFrameOfADeviceThatAnswersOnce`.
