# A median base made the normal level an event

**Found by** an independent model tester.

**Symptom.** If a sag or an outage covered over half of the interval, `above=1.1` reported the normal voltage as swells, also with the tag `nominal`. A swell did the same to `below=0.9`. The sag of a line that was on for under half of the interval was missed.

**Cause.** The base was doubted only if the median deviated in the direction of the search.

**Fix.** It is also ambiguous if both ends are excursions from it, and the tag is the base if only an end has its level. A median below a tenth of a lasting level is that of a line without supply.

**Cost.** Without the tag, real sags at both ends of the interval refuse the search, and a search for sags leaves out a current that has a tenfold fault.

**What remains.** One end at another level is taken for an event, unless the tag says otherwise. A line that is dead throughout, with a steady offset, has exactly the values of a live signal of that size, so no rule can tell them apart without the tag (`TestKnownIssueDeadLineWithASteadyOffset`).

**Tests.** `TestNormalLevelIsNoExcursionFromTheMedianOfAnOppositeEvent`, `TestShortEventsKeepTheMedianAsTheirBase`.
