# Files in UTC were refused because of their time zone

**Found by** an independent tester (a model), in the unreleased fix of [time zones](import-ignores-stated-times.md).

**Symptom.** `import` refused a last line `# All times are in UTC`, the header `Time (seconds since start)`, and Unix times with `--time-zone Etc/UTC`.

**Cause.** Any later mention of a zone counted as a change, unknown words in brackets as a zone, and only one name as UTC.

**Fix.** A zone is UTC if its offset is always 0, and a comment can confirm it. More words are known to describe times. Other words in brackets still need `--time-zone`.

**Test.** `TestTextThatChangesNoZoneIsAccepted`.
