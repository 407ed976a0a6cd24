# Stations and channels of equal names entered each other's streams

- **Found by** a model that read the code for the list of known bugs.
- **Symptom.** A new collector with a write-only token numbered stations of one name in their present order. Channels of one name followed their order when a device exchanged them.
- **Cause.** The order was taken for the identity.
- **Fix.** Such a collector names those stations by their IDCODEs. Exchanged channels with different declarations get other streams. Two cases remain. A new collector that may not read
  cannot learn that a lone station has replaced another. An exchange of channels with equal names and declarations leaves no trace in the configuration, so no fix is possible.
- **Test.** `TestCollectorsWithoutReadAccessAgreeOnStationsOfOneName` and `TestChannelWhoseScaleChangesGetsOtherStreams`.
  `TestNewCollectorWithoutReadAccessSeparatesAReplacedStation` shows the first remaining case.
- **Cost.** A write-only collector with a new spool directory gives such stations new streams.
