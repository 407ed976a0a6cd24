# A collector that had seen no ordered channels continued their former streams

**Found by** reading the code (known issue W54).

**Symptom.** A station has two channels with one name, then one, then two again. A collector that began in the second period wrote the third to the streams of the first, and an older collector to new ones. Unnamed channels did the same.

**Cause.** A group without members had no period, so its first members replaced no layout, and the tag `layout_time` was not read.

**Fix.** The groups of unnamed channels have periods even while they are empty. A group of equal names takes those of its station and kind as the evidence that it has had no members.
A station that the collector has never seen gives no such evidence, because an older collector continues its streams.

**Failed attempt.** The first version took the stream of a named digital word for an earlier use by the unnamed word that replaced it. The test showed that once it checked all streams.

**Cost.** `layouts.json` has three periods for each station and CFGCNT, up to 32 of each. The first ordered channels of a known station need one more lookup.

**Tests.** `TestHistoryBeginsWithoutOrderedChannels`, which was the expected failure, and `TestHistoryBeginsWithoutAStation`.

## A failed attempt for a wrong clock (W55)

A collector that is new to a device took the newest stored generation, whatever the time. That corrects a clock that is behind, but a collector that resolves its backlog late then writes it to a later generation, and `TestCapturesAndBacklogsSelectTheGenerationOfTheirTime` failed.
With a constant CFGCNT, both cases have the same configuration and the same frame time. Only the host's time of reception could separate them, and neither the spool nor the tag `layout_start` has it. For a capture, no such time need exist.
