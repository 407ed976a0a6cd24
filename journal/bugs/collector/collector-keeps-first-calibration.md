# A stream kept its first scale after the device changed it

- **Found by** a model that read the code for the list of known bugs.
- **Symptom.** Points after a change of the CFG-3 scale, offset or quantity entered a stream whose tags stated the earlier one, so quantities applied a wrong factor.
- **Cause.** A stream's name depended only on the channel's name, and tags are set by the first write.
- **Fix.** Each channel's streams record a hash of the device's declarations, and another hash gets other streams. Updating the tags was rejected, because that makes the earlier
  points wrong. Converting the values would break the promise that floats are stored as sent. Comparing the tags alone would move a channel whose tags an operator had corrected;
  only the streams of earlier releases, which have no hash, are compared so.
- **Test.** `TestChannelWhoseScaleChangesGetsOtherStreams` and `TestCorrectedTagsKeepAChannelInItsStreams`.
- **Cost.** A changed channel has a new name. Channels have one more tag, and a start needs one more query for each device.
