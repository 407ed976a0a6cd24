# A failed lookup for one device delayed all devices of a collector

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** While queries failed and writes worked, one device with late frames made the collector spool the frames of all.
- **Cause.** One task made both the queries and the writes, and the queue released entries only in their order.
- **Fix.** Batches that need a query go to a second task. Acknowledged entries are released past spooled ones that still wait.
- **Test.** `TestFailedLookupOfOneDeviceDelaysNoOtherDevice`.
- **Open.** A round of queries fails as a whole, and after a start every device needs one. So during damage to metadata, one new device then stops all others, as
  `TestNewDeviceDuringDamageDelaysNoKnownDeviceAtAStart` shows. A task for each device would lose the shared lookup, and the spool would fill as fast, because its files mix all devices.
- **Cost.** Up to 32 MiB of memory, beyond which all frames wait. In such a failure, a device's later frames precede those that wait.
