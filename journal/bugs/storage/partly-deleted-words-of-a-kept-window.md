# A kept window still excluded the samples of deleted status words

**Found by** an independent model tester.

**Cause.** Fewer flags among fewer words were always accepted, because the words can have expired under another rule.

**Fix.** The query asks for the status stream's own expiry. After that time, it fails as it does for any other change of the flags.

**Cost.** One request in that case.

**Test.** `TestChangesOfRetention/PartlyDeletedWordsOfAKeptWindow`.
