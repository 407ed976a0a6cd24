# The fleet's median was that of the sensors which happened to be in a window

**Found by** an independent model tester.

**How it showed.** With nine sensors 0.5 s late and a prompt one at 59.5 Hz, the live line dived to 59.5 Hz with a spread of 0. With rates of 30 and 120 frames a second, it was a sawtooth.
A dip 2 s after the end was the lowest sample, and the spread grew with the width of the windows.

**Cause.** The page took each window of `aggregate` as the whole fleet, widened the interval to whole windows, and took the spread from the extremes of the last one.

**Fix.** `aggregate` can count the streams of each window, and `aggregate.js` applies the rules of [the decision](../../decisions/median-of-the-fleet.md). An outage of most sensors in the middle of the view had the same cause.

**Test.** `TestFrequencyOfMixedSensors`: `LateSensors`, `OutageOfMostSensors`, `MixedRates`, `FrequencyBounds`.

**Cost.** A refresh sends about four aggregates instead of one, and two more for each doubling of the width. Most cover a window or a second. The line can end up to 5 s early after a sensor stops. The cost on a large fleet was not measured.
