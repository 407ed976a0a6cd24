# A collector whose history began between two uses of a layout continued the former streams

**Found by** an independent model tester.

**Symptom.** A device has 2, 3 and 2 unnamed or equally named phasors. A collector that got an empty spool directory, was upgraded from 0.5.0, or was added during the second period wrote the third to the streams of the first.

**Cause.** Only a collector's own `layouts.json` showed that a layout had been used.

**Fix.** Streams that only an order identifies get the tag `layout_time`: when their creator first received the layout. A collector that sees a layout replace another reads that tag of the generation that it has selected.
If the time precedes the layout in between, it takes the next generation. So it does for streams without the tag, which are from 0.5.0 or earlier. An import continues those, because its capture can be as old as they are.

**Failed attempt.** For equal stations, the first version read only the stream `PMU#1of2/status`, and missed that the first use had the plain names. Two collectors then disagreed, which the new test showed.

**Cost.** One tag, and one lookup for each group whose layout changes. If a collector of 0.5.0 receives a change before a newer one, the newer one takes its streams for those of an earlier use, and writes to others.
So it does if a node of 0.5.0 withholds the tag from a token with only the scope `write`.

**Test.** `TestHistoryBeginsBetweenTwoUsesOfALayout`. A history that begins without such channels has [its own entry](history-begins-without-ordered-channels.md).
