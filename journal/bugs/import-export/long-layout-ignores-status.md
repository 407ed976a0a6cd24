# The column `Status` had no effect beside the column `Value`

**Found by** an independent tester (a model).

**Symptom.** After an import of `Time,Signal,Value,Status`, flagged zeros were reported as sags.

**Cause.** The streams are `VA` and `VA/Status`, which the rule for the name of a status stream does not link.

**Fix.** The stream of `Value` gets the tag `status_stream`. A signal with a slash in its name, beside a signal `Status`, is refused by queries until that tag is set.

**Test.** `TestColumnWithASlashNamesTheStatusStreamOfItsRow`.

**Regression.** Another independent tester (a model) showed that the tag hid the flags of a signal `STAT` of the same device. Such a signal has precedence again. A stream has one status stream, so the column `Status` then has no effect.

**Gap.** That tester also showed that a signal without a status in the first rows of its first file got no tag, so that its later flags had no effect. A query is now refused if `VA/Status` flags a sample of a stream `VA` without a status stream. Test: `TestQuantityRules/SlashInName`.

**Both statuses.** Each order of precedence hides the flags of one stream. The import now sets the tag `status_column`, and a query is refused if that column flags a sample that `STAT` does not. Tests: `TestColumnOfStatusesAppliesBesideAStatusSignal`, `TestStatusColumnThatContradictsAStatusSignalIsRefused`.
