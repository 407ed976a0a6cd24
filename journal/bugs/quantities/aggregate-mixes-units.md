# An aggregate mixed units, and counted a phasor twice

**Found by** an independent model tester.

**Symptom.** Frequencies and their status words had the mean 30 Hz. Equal powers in kV·A and V·A had a spread. A phasor that was stored in both forms was twice in an event and in a count.

**Cause.** `FindCommonUnit` let a missing unit match any, and ignored the units of products. The selection kept the polar magnitude beside that of the rectangular parts.

**Fix.** Units are merged as those of a sum. Streams with and without a unit are refused together, as are bit fields and measurements. The two forms are one quantity, which prefers the polar value.

**Tests.** `TestQuantityRules/UnitsOfAggregates` and `PhasorInBothFormsCountsOnce`.

**Cost.** An aggregate of streams of which only some have the tag `unit` is refused until the others have it.
