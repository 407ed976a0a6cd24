# An output sent wrong values and declarations as valid

**Found by** an independent model tester.

**Symptom.** 2,500 mA arrived as 2,500 V, and 350° as 6.11 rad. A station at 50.01 Hz declared 60 Hz. From 1,000 Hz on, a frame had the sample of 1 ms later. Two stations had one name in CFG-2. Secondary values lacked their ratio, and kVA was a voltage.

**Cause.** The publisher had a unit parser of its own, which knew only `k` and took everything else for volts. FNOM needed the exact tag `50` on the first channel. Each sample within the tolerance replaced the previous one. Names were cut one by one.

**Fix.** It uses the units and the transformer sides of quantities. A pair that is not known to be volts or amperes becomes two analog values. Angles wrap, a negative scale turns the angle instead of the magnitude, and a value beyond float32 is missing. FNOM follows any tag, the stored frequency or the other stations. A frame keeps the time of each sample, so the nearest wins in any order of arrival. Names are cut together.

**Cost.** A frame in the buffer takes 8 bytes for each stream instead of 1. A start reads one frequency of each station without the tag. A pair without a unit or a telling name, such as `L1_MAG`, is no phasor until it has the tag `unit`.

**Test.** `declarations_test.go` in `internal/publisher`, and `TestOutputs/live/declarations`.
