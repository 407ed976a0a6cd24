# Three spellings of a time zone, and a column of durations, gave wrong times

**Found by** an independent tester (a model).

**Symptom.** `TimestampNZST`, `Time (UTC–5)` and the title `Time zone,UTC,Temperature,-7` gave times that were 5 to 12 hours wrong. In `Date,Duration,Time`, the time of day came from `Duration`.

**Cause.** An abbreviation had to follow a character that is no letter, only two kinds of dash were signs, and any signed number of the row was an offset. The first column of clock times won, whatever its name.

**Fix.** Every dash is a minus sign, and an abbreviation may adjoin the name of the column. A signed number after another label is refused as ambiguous. A column with the name of a time is preferred.

**Test.** `TestUnusualSpellingOfAZoneIsAppliedOrRefused`, `TestTimeOfDayComesFromTheColumnWithThatName`.

**Regression.** Another independent tester (a model) showed that this fix read `UTC – 10 min average` as UTC-10, refused `Time zone: EST -5`, and took the time of day in `Date,Time NZDT,Time UTC` from the last column. Such a dash is now refused, an offset may follow the name of its zone, and a later column replaces only one with the name of a duration. Tests: `TestDashBeforeARemarkIsNoOffset`, `TestOffsetMayFollowTheNameOfItsZone`, `TestLaterColumnDoesNotReplaceTheTimeOfDay`.

**Gaps.** That tester also showed that `Calibration offset,-3` counted as the zone, and that a duration still won over `Start time`. Both are refused. Test: `TestOtherOffsetsAndDurationsGiveNoTimes`.

A further tester (a model) showed the same for `CT offset`, `Clock drift`, `Time since start` and `Interval`, which that test now covers.

That fix refused `EST offset -5` and `local offset +08:00`, which are read again.
