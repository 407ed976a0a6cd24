# A flush yielded to congestion while the journal was full

- **Found by:** an independent reviewer (a model), by reading.
- **Symptom:** on a congested host, a flush or replay ran at as little as an eighth of its speed while writes were about to get `journal_full`. It was shown only in a unit test.
- **Cause:** only full buffers exempted the class `Flush` from its pauses.
- **Fix:** the flusher also reports the journal's utilization to the admission controller.
- **Test:** `TestFlushesDoNotPauseWhileTheJournalIsNearlyFull`.
- **Cost:** above 80% of the journal, flushes compete with live writes for processors.
