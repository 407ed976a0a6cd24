# A blocked device took all of the memory if it was alone

**Found by** an independent model tester.

**Symptom.** A device outside the token's prefixes filled the spool and the memory. A permitted device that was added later lost all 1,020 of its frames.

**Cause.** The spool learned that a device is blocked only from the shrinking of a segment, which needs an acknowledged batch of another device.

**Fix.** The sender tells the spool which devices are blocked or stalled, and the counts of the spool are gone. While all devices are blocked, as in an outage, they may use seven eighths of the memory instead of half.

**Cost.** In an outage with a full or failed disk, the memory holds an eighth less.

**Test.** `TestBlockedDeviceLeavesMemoryForALaterDevice`.
