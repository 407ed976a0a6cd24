# A token with prefixes read a stream without a name as empty

**Found by** an independent model tester, from reading.

**Cause.** After a repair had dropped the name of a stream, it was in no prefix, and so hidden like an absent one.

**Fix.** Its query by such a token fails, until a write stores the name again.

**Test.** `TestStreamInNoPrefixIsNotServedAsEmpty`.
