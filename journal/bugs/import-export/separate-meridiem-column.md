# A separate column of AM and PM was ignored

**Found by** reading the code.

**Symptom.** `Date,Time,AM/PM,V` stored each afternoon 12 hours early, with only the warning of a text column. With `--time-unit s`, a numeric `GPS Time` was stored 10 years early.

**Cause.** Only the cells of the date and the time of day formed a time. The check for GPS time ran only if the unit was detected.

**Fix.** A column that has only AM and PM completes the times if its name is empty or says so. With another name, such as `Shift`, the file is refused, unless its times show a 24-hour clock or a flag names the column. The check for GPS time applies without `--time-origin`.

**A regression of the first version.** An independent model tester showed that it applied any column whose name contains `AM/PM` to a 24-hour clock, even with `--exclude`, and consumed it beside dates without a time of day.
The flags now come first, only an exact name counts, and a time that is complete without the column must agree with it.

**Not changed.** Dates in a column `GPS Time` stay UTC, which is what the clocks of PMUs show.

**Tests.** `TestColumnOfAMAndPMIsAppliedOrRefused`, `TestColumnOfAMAndPMChangesOnlyTimesOfATwelveHourClock` and `TestStatedFormOfTimesIsAppliedOrRefused`.
