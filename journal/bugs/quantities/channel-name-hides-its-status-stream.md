# The name of a collected channel hid its status stream

**Found by** an independent model tester.

**Symptom.** At the station `SUB1 50Hz`, phase `S` counted its flagged filler without a warning, and raised false sags and alarms. A channel `BUS::S` had a warning, but failed the events of the whole fleet.

**Cause.** The name rule took the slash of `50Hz/S` for that of the unit `Hz/s`, and never tried it as a separator. `BUS::S` gave the stream a placement key that its status stream lacks. The collector relied on that rule.

**Fix.** The last slash is now a further candidate, which also repairs stored streams, and those of imports and other writers. It comes last, so no stream that had a status stream gets another.
The collector and the import of a capture set `status_stream` wherever the first candidate is not the station's status word.

**Cost.** Five more lookups for a name with a quotient. An existing channel with `::` keeps its tags, and so its warning or refusal, until `phasordb tag` sets that one.

**Tests.** `TestSlashThatResemblesAQuotientCanEndThePrefix`, `TestChannelsWhoseNamesSuggestAnotherStatusStreamHaveATag`, and the tester's script with both names.
