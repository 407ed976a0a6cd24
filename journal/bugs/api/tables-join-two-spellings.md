# A join of Python's tables lost a stream with another spelling

**Found by** an independent model tester.

**Symptom.** With `open_tables(stream=["pmu1/f@UUID"])` and the UUID in upper case, `windows JOIN streams USING (name)` had no row of that stream. A frame of over 4,096 streams with two names of one stream had a column of NaN.

**Cause.** Points and windows have the name of the request, and `streams` the stored one. A batch returns a repeated stream once.

**Fix.** `open_tables` first replaces such names by the stored ones. `read_frame` refuses a name for which the reply has no row.

**Cost.** One more request if a name has an `@`.

**Tests.** `test_tables_have_one_name_for_each_spelling`, `test_wide_frame_refuses_two_spellings`.
