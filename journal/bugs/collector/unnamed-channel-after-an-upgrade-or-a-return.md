# An unnamed channel still continued the stream of another one

**Found by** an independent model tester.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Release 0.5.0 has stored two digital words with equal bit names, and the device removes the first | The remaining word has names of its own, so it got no hash of positions | It gets one if another of the stored words has its bit names without such a hash |
| Release 0.5.0 has stored unnamed phasors (V, V, I), which become (V, I, V) | Only the existence of the stored names was compared | Their `quantity` is compared too, unless the tag `definition` shows a correction |
| The first of two unnamed phasors is removed, and later another is appended | The positions, and so the streams, were those of the first configuration | Positions that return after others get a hash that includes CFGCNT |

CFGCNT is the only value that collectors share and that tells the third configuration from the first. A counter in the spool directory would differ between collectors, and would move a backlog of the first configuration.
Always including CFGCNT would move the channels with each unrelated change. A collector that missed the change looks for the streams of that hash first.

**Cost.** One lookup for each new CFGCNT of a station with unnamed channels or digital words. A channel that was really restored gets new streams too. A named digital word that has moved under 0.5.0, to a position that no word had before, continues in a new stream after the upgrade.

**What remains.** The third case is undetected if the device keeps its CFGCNT, or if no collector resolves the second configuration before the third.
A collector that missed the second also returns to the first streams if it is the first to see the third, or if CFGCNT has changed again.

**Tests.** `TestChannelsContinueNoOtherStreamsOfAnEarlierRelease`, `TestFormerPositionsWithAnotherChangeCountGetOtherStreams`, `TestCollectorsAgreeOnANamedWordThatMoves`.
