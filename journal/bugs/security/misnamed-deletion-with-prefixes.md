# A token with prefixes deleted a stream under another name

**Found by** an independent model tester.

**Symptom.** With such a token, an HTTP deletion of `a/former@UUID` deleted `a/present`, which had that ID. Any other caller got `invalid`. Both names had to be within the prefixes.

**Cause.** The gateway replaced the name of the request with the stored one for its check of the prefixes, so the owner compared the stored name with itself.

**Fix.** The gateway compares the two names before it replaces one.

**Test.** `TestTokens/MisnamedDeletion`.
