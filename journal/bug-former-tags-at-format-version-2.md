# At format version 2, a catch-up by tag misses a former match

**Found by** the developers (models), and still open.

**Cause.** Version 2 stores no former tags. A stream that was written with `bay=1` and then tagged `bay=2` leaves the same root as one that always had `bay=2`.

**Why it stays.** No reader can tell those apart. Delivering the stream is wrong for the second, and a refusal would end most subscriptions by tag at a takeover,
and so in each rolling upgrade. Evidence would be new stored data. Likewise, the second release refuses the cursor that short connections need. Neither was attempted in code.

**Tests.** `TestCatchUpByTagDeliversTheWritesOfAFormerMatchAtFormatVersion2` and `TestShortConnectionsFinishACatchUpAtFormatVersion2`, which are expected to fail.
