# The dialog for power preselected another line and phase

**Found by** an independent model tester.

**How it showed.** Beside `LINE2 IB`, the choice `BUS VB` selected `LINE1 IA`. Streams with the units `volts` and `amps` had no button.

**Cause.** Without a matching name, the list showed its first option. The page had its own, narrower pattern of units.

**Fix.** The dialog selects the phasor with the same phase on the line of its stream, and otherwise requires a choice. It no longer groups `LINE1 IA`, `LINE2 IA` and `LINE3 IA` as three phases. The units are those of the server.

**Test.** `TestPageWithMixedSensors/PowerOfTwoLines`.

**Cost.** Ambiguous names need one more click.
