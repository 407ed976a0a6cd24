# The owner compares names, and reads them only for chosen IDs

**Problem.** Clients compared the name of `NAME@UUID` with the stored one, and cached the result. An independent model tester showed that a cached check let a former name overwrite
and delete the stream that now had its ID, and that the separate creation made a late attempt recreate a deleted stream. `NAME` with an `id` was not checked at all. Neither was a derived name
whose ID another stream had taken, so a token could change a stream that had moved out of its prefixes.

| Option | Result |
| --- | --- |
| Invalidate the clients' caches | No order between a check and its write, so a race remains. |
| The owner reads the stored name of every stream | The first write after each takeover waits for the pending slices and the object store. [An earlier attempt](../bugs/api/own-id-by-name.md) showed that this stops plain writes in an outage. |
| The owner reads it only for names with their own IDs | A derived name still changes a stream that has taken its ID. |
| Refuse own IDs of the versions 5 and 8 | Sound for new streams, but it breaks users whose IDs are of version 5, and moves. |
| One flag for the cluster, as for status streams | One moved stream would make all takeovers depend on the object store. |
| **A set of the chosen IDs that a name could derive** | Chosen. Only those IDs, and about one in a million others, need a read. |

Only the last option was built. The others were rejected by reasoning.

**Costs.**

- The first write of a stream with its own ID on each owner waits for one read barrier and its range's metadata. In an outage of the object store, it waits for the end of that unless the metadata is cached,
  or the stream [was written since the last flush](../bugs/api/own-ids-wait-for-the-object-store.md).
  A `Writer` holds back the whole range meanwhile, so the gateway gives such requests a `Writer` of their own.
- Above 4,096 chosen IDs of version 5 or 8, that applies to all streams.
- An owner's refusal comes too late for the other streams of a request. To keep the rule that an invalid request stores nothing, a client still screens each name once in a write of several streams.
  That is advisory: it takes at most 1 s, needs no scope, and a stale result only leaves the refusal to the owner.
- `SettingsRecord.own_ids` is new in format version 6, and has up to 16 KiB.

**What remains of the clients' check.** It runs until version 6 is finalized, because an owner of 0.5.0 compares nothing. The separate creation is deleted. So during a rolling upgrade, an owner of 0.5.0
accepts two concurrent first writes with different names. A client still creates the first status stream with its own ID of a cluster separately, because its owner refuses it until all nodes know of it.
