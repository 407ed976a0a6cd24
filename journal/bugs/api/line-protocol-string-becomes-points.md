# The text of a string became points under masked names

- **Found by** an independent tester (a model), while checking an unreleased fix.
- **Symptom.** An entry had an empty tag value, and a string of several lines. Its lines with `site=Ōhau` and `site=Āhau` were counted as dropped, but both stored under `site=??hau`.
  The previous release stored such lines under their own names.
- **Cause.** After a syntax error, the decoder resumes at the next line, which was within the masked string.
- **Fix.** An entry of several lines has its own decoder, which ends after it.
- **Test.** `TestStringOfAMalformedEntryYieldsNoPoints`.
