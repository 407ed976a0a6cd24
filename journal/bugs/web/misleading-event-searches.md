# Events misled about its search, and lost the chosen event

**Found by** an independent model tester.

**How it showed.** Imported voltages with `unit=Vrms` gave "No stream crossed the threshold". `above` with the default 0.9, or the threshold 90, listed normal voltage as events.
A reload lost the chosen event and ranking. A sensor's link plotted only the channels that had crossed.

**Cause.** The default tags selected other streams, which had no points there. The threshold was not checked, and the choices were not in the URL.

**Fix.** The view says if no selected stream has a sample, and warns of voltages with other units. The default threshold follows the side, and a relative one that the normal value crosses is refused.
The URL has `event` and `order`. A sensor's link searches that sensor again to get the base of each channel.

**Test.** `TestPageWithMixedSensors`: `EventThresholds`, `ChosenEvent`, `SwitchedOffLine`.

**Cost.** One more list of streams for each search, and one aggregate if it finds nothing.
