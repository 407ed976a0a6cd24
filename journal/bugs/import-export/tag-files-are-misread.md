# Tag files were misread, and long numbers miscompared

**Found by** an independent model tester.

**Symptom.** The title `scale` set the tag `Scale`, which queries ignore. With a decimal comma, `132.790` stayed 132.79. Two ditto marks made the next row the value of a tag. A dry run succeeded where the real one failed. `serial!=8964010000000000000` omitted the next serial numbers.

**Cause.** A title took any stored spelling. Only `DIGITS,DIGITS` counted as a local number. A cell was trimmed before its line end was noticed. The dry run returned before two checks. Comparisons used float64.

**Fix.** A title that spells a tag which queries read means that tag, or is refused if a stream has its exact spelling, since `Unit` can be a generator. Thousands are converted, or refused where the decimal mark is unknown; an IPv4 address and a list such as `101,102` stay text. Ditto marks are refused. Numbers with equal float64 values are compared by their digits.

**Cost.** A file with semicolons and a number such as `13.800` needs `--decimal-mark`. A file cannot update a tag such as `Unit`.

**Test.** `TestTagValuesAreStoredAsQueriesReadThem`, `TestTagTableErrors`, `TestTitleSelectsTheTagThatQueriesRead`, `TestComparisonOfTagsIsExact`, `TestDevices`.
