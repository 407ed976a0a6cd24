# Two series of line protocol merged under a masked name

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** After the tag `path=C:\\ a`, the tags `site="Ōhau"` and `site="Āhau"` were both stored as `site="??hau"`, with the status 204.
- **Cause.** The search for strings took two backslashes for a pair, and the space for the end of the tags. The decoder does so only within a string.
- **Fix.** The search follows the decoder's rule.
- **Test.** `TestQuotedTagValueAfterTwoBackslashesIsNoString`.
