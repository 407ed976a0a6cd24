# A dead line failed a median search, or had false sags

**Found by** an independent model tester. The second case was a lead from reading the code.

**Symptom.** A search with `relative_to=median` was refused for all streams if its interval was centered on the trip of one line. A line without supply during the whole interval had sags from the median of its noise.

**Cause.** The test for a line that is switched off compared the median with one end. The median of two equal halves, or of a decay, is between the two levels. Nothing tested whether a median is a level at all.

**Fix.** That test compares both ends and both quartiles. A stream without the tag `nominal` whose consecutive values cross the threshold in over a tenth of the cases is left out with `not_evaluated`. With the tag, that is the base if the noise is below a tenth of it.

**Cost.** A live stream that crosses the threshold that often also needs the tag. A dead line with a steady offset and little noise still counts as live, because only the tag can show its level.

**Tests.** `TestLineThatTripsInTheMiddleOfTheIntervalIsLeftOut`, `TestNoiseOfADeadLineIsNoLevel`.
