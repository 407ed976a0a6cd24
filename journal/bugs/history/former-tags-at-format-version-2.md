# At format version 2, a catch-up by tag missed a former match

**Found by** the developers (models).

**Cause.** Version 2 stored no former tags. A stream that was written with `bay=1` and then tagged `bay=2` left the same root as one that always had `bay=2`.

**Fix.** A flush at version 2 stores each former tag as a tombstone of a stream that does not exist. Earlier releases keep those, and report them to nobody.
No request is refused: a refusal cannot tell the two streams apart either, so it would end most subscriptions by tag at each takeover.

**Test.** `TestCatchUpByTagDeliversTheWritesOfAFormerMatchAtFormatVersion2`.

**Open.** The evidence is still missing if an earlier release has flushed the change, or if a tag was set and changed again within one replayed segment. A delta of
version 2 has no field that an earlier release ignores: `TestCatchUpByTagDeliversAMatchWithinOneSegmentOfFormatVersion2`.

**Open.** Connections that are too short for the catch-up of one range never finish it: `TestShortConnectionsFinishACatchUpAtFormatVersion2`. Progress needs a cursor
that the second release refuses, and until `finalize` any node may return to that release. That would end a subscription for good, whereas this stall gives
no wrong answer, and ends with a longer connection or with `finalize`.
