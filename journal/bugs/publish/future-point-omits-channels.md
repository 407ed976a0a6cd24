# One point in the future removed the other channels of a station

**Found by** an independent model tester.

**Symptom.** A frequency with a point in 2036 made a live output omit the phasor of its station, with a good STAT word and no log entry.

**Cause.** The latest end of any channel counted as the present.

**Fix.** A channel ends at its last point that is not ahead of the clock. Each omitted channel is logged.

**Cost.** A start searches for a point of each stream instead of reading its end.

**Test.** `TestOutputs/live/declarations`.
