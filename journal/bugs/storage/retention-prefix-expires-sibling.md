# The retention rule of `dist/sub7` also expired `dist/sub70`

**Found by** an independent model tester. All 1,000 points of the sibling were deleted, without an undo.

**Cause.** A prefix was compared as plain text. A sole rule such as `dc` could even match the ID of a stream without a name.

**Fix.** A rule applies to a whole name, or up to a `/` or `::`. Alone, that would delete more after an upgrade: `sub70` would fall from a long rule of `sub7` to a shorter general one.
So a stream keeps whatever its own rule or the longest textual match keeps. That needs no stored marker of older rules, and is safe while both releases run.
Appending `/` when a rule is set, as tokens do, was rejected: an exception for one stream, or for `north` of `north::`, would silently protect nothing.

No other command deletes by prefix. `delete` takes names, and the prefixes of snapshots and undos remove nothing.

**Cost.** A prefix without a final separator can keep the data of a sibling longer than its own rule says.

**Test.** `TestPrefixDeletesOnlyUpToASeparator`.
