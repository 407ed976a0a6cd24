# One actor's fleet queries removed the stream IDs from the audit entries of others

- **Found by:** an independent model tester.
- **Symptom:** after 38 queries of 40,000 streams within a minute, each with another time, the first read of another token was stored without IDs. `audit --stream` omitted it for the streams after the first 256 characters of its list.
  The entries of that minute had 49 MiB, and now have 15 MiB.
- **Cause:** each different request kept its own copy of the IDs, and one limit of a million covered all actors, and also the entries that are queued at once.
  The filter took an entry without IDs for one of release 0.5.0, and searched its truncated parameters. A flush also ended when the queue had 16 MiB, which needs a slower store than the tester had.
- **Fix:** from 32,768 delayed IDs on, an actor's requests share an entry. The common limit applies only to delayed entries, and the filter includes one that lacks IDs.
  A flush waits for the object store whenever the queue has 8 MiB, and then continues.
- **Tests:** `TestFleetQueriesOfOneActorShareAnEntry`, `TestDelayedStreamsOfOtherActorsHideNoRead`.
- **Cost:** the repeated fleet queries of a minute keep their count and their streams, but only the first keep their parameters.
