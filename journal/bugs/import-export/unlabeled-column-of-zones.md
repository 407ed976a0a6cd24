# A column of time zones with another name was ignored

**Found by** an independent model tester.

**Symptom.** `Time,Offset,V` with `+13:00`, or `Time,Zone,V` with `America/Chicago`, was stored as UTC, with only the warning of a text column.

**Cause.** Only its title identified a column of zones.

**Fix.** If nothing else states the zone, a column whose sampled cells are all offsets, IANA names or common abbreviations stops the import, unless all are UTC. It is not applied, because it can also describe the sites of times in UTC.

**Cost.** Such a file in UTC needs `--time-zone UTC`.

**Not changed.** Numbers such as `-5` or `-0500` are values. The tester also saw [parts of the time that became streams](time-parts-imported-as-streams.md).

**Test.** `TestColumnOfZonesWithAnotherNameIsRefused`.
