# Hours and fractions of a second were imported as streams

**Found by** an independent model tester.

**Symptom.** `Date,Hour,Minute,V` with one row a day was stored at midnight, and `SOC,FRACSEC,V` at 1 Hz at whole seconds. The other parts of the time became streams, without a warning.

**Cause.** Only repeated times revealed a part of the time that the import cannot apply. With one row for each day or second, none repeat.

**Fix.** A column of values stops the import if its name and its sampled integers show a part that the times lack: hours, or times such as `1330`, beside dates; or a fraction beside whole seconds.
It is not applied, because `Hour` can be the hour of a daily peak or count from 1, and the file does not state the time base of `FRACSEC`. Exports, `--wide`, and columns that an option names are exempt.

**Cost.** A daily file with a measurement called `Hour` or `Time` needs `--wide`. With keys, that column must be renamed or excluded.

**Not changed.** Other names, such as `Hours`, `Stunde`, or `Second` beside times in whole minutes, are values if no time repeats. So are decimal hours.

**Tests.** `TestNumericTimeOfDayBesideADateIsRefused`, `TestFractionOfASecondWithoutAUnitIsRefused`.
