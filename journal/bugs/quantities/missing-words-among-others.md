# Samples without status words had no warning among other words

**Found by** an independent model tester.

**Symptom.** A statistic included the filler of a backfill without a warning, if it was in the last minute and behind newer words, or if as many words had no sample.

**Cause.** The check compared only counts, and only before the last minute.

**Fix.** It extends to the end of the words, and compares digests of the times. Where a stream has fewer samples than words, it reads both.

**Cost.** A query that lies wholly in the last minute has one more round trip. A stream that is slower than its status stream costs two more, and a read of up to 65,536 words.

**What remains.** That read is limited to 65,536 words and 64 streams. Dividing a longer interval by digests would add several reads of the object store to every query of a stream with one lost sample.

**Test.** `TestChangesOfRetention/MissingWordsAmongOthers`, which was an expected failure.
