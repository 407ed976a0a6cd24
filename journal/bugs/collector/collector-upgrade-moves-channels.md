# An upgraded collector moved channels out of their streams

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A channel continued as `VA@HASH` if an operator had corrected its tag `scale` or `quantity`. So did an integer analog after the import of a capture.
- **Cause.** Streams of earlier releases have no tag `definition`, so each start took another tag value, or an existing alternate stream, for a change of the device.
- **Fix.** A collector whose spool directory has served the device continues such streams, and records their definitions. Writing the tag was rejected, because the collector
  would then edit streams. A new directory still moves a corrected channel: nothing shows whether the operator or the device made the difference.
- **Test.** `TestUpgradeKeepsAChannelWithCorrectedTagsUntilItsDeviceChanges`. `TestNewSpoolDirectoryKeepsAnEarlierReleasesChannelWithCorrectedTags` shows the remaining case.
- **Cost.** A channel that its device changed before the upgrade keeps its outdated tags, as in the earlier release.
