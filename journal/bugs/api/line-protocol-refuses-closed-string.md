# A batch with a valid string of several lines was refused whole

**Found by** an independent model tester.

**Symptom.** Release 0.4.0 stored the other points of a batch whose string had an inner line such as `relay stage=2`. Release 0.5.0 stored nothing, and Telegraf discards such a batch.

**Cause.** Any inner line that could be an entry counted as the effect of a stray quote.

**Fix.** That needs a second stray quote. The batch is now refused only if the entry is malformed or not closed, if the closing quote follows `=`, or if its line starts as an entry does and the inner lines have timestamps like the entry's.

**Cost.** A valid string of that last form is still refused: two stray quotes give the same bytes. Valid lines between an open quote and a malformed line such as `end" 1` are dropped as one string, with the status 400.

**Test.** `TestOpenStrings`.
