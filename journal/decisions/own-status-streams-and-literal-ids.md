# Record the first status stream with its own ID

[Names without I/O](names-without-io.md) left two wrong answers, each with an expected-failure test. The options below were argued, and only the chosen one was built.

## A status stream that alone has its own ID (W25)

`pmu/V` has a derived ID, and `pmu/status` was written with an `id`. Release 0.4.0 found that status stream by a search of all ranges. The new code searched only if 0.4.0
had stored such a stream, so in every other cluster the analyses of `pmu/V` included its flagged samples.

| Option | Result |
| --- | --- |
| Always search | Every query of windows without a status stream would ask all ranges, and one unavailable range would delay it. That was S26. |
| Refuse such a stream without an opt-in tag | It needs no state, and has no race. But a program that gives every stream an `id`, as the manual of 0.4.0 permits, would fail in a new cluster. |
| Store a pointer under the derived ID of `pmu/status` | It is a second stream with that name, or a new stored format. Clients of 0.4.0 would not write it. |
| Set the existing bit of the record before the first such write | Chosen. It adds no format, and works for clients of every release, because the owner does it. |

The earlier entry rejected the last option because a write would depend on the config store. That is one write in the life of a cluster, and a right answer is worth that wait.

The owner refuses in the check that it already makes for former names, under the sequencer's mutex. It must also refuse during the listing: a stream that
it accepted after its range was listed would be in neither the list nor a later update. So S35 now also delays these streams. The model `TestOwnStatusStreams` has that mutant, and was written after the code.

The listing takes any last part with `stat` for a status stream. The owner takes only the five names that a query tries, so that a `thermostat` does not turn on the search.

Two gaps remain:

- A client searches only when the bit has arrived with its routes. The write can be acknowledged first, if all three route watches of the reader are late. W25 is now only that.
  To close it, every node would have to confirm the bit before the write, and every response to a lookup would have to carry it.
- The checkpoint follows the bit, and the write does not wait for it. A restore from the checkpoint before it lacks the bit until the next write to such a stream.
  Waiting would need a second bit, or a checkpoint by each new owner, which would make writes depend on the object store after every takeover.

### Both gaps, closed later

The owner now sets the bit, saves the checkpoint, waits until the owner of every range has seen the bit, and only then sets a second bit, which permits the write. Every reply to a query
carries the first bit. The model got a reader and the owner that it asks, before the code changed. It catches a write that is accepted after the first bit, a confirmation that does not wait, and a reader that ignores the reply.

Two other designs were argued. Each owner could report whether its own ranges have such a stream, which needs no config store, but every lookup would then ask all nodes.
Or a stream with a derived ID could never have an untagged status stream with its own ID, which is the original wrong answer under another name.

The refused write used to block the other writes of its `Writer`, and so those of a whole gateway (S40). The client now creates the stream through a `Writer` of its own first.

## A read by the literal ID of a keyed name (W26)

The goal was to refuse a client that derives IDs as 0.4.0 did. Its writes have the name, and are refused. Its queries have only the 16 bytes of the ID, and no version of the client.
Let L be the UUIDv5 of `north::V`. The owner of L has the same state and receives the same request in these histories:

1. An upgraded program writes `north::V`, which goes to the range of its key. A program of 0.4.0 queries L. The right reply is a refusal.
2. Nobody has written `north::V`. A program of 0.4.0 queries L. The right reply has no points, as the manual of 0.4.0 promises.

Nor does L show that its name has `::`. It looks like the ID of any plain name that is not yet written.

| Option | Result |
| --- | --- |
| Mark the requests of new clients, and refuse each unknown ID of an unmarked one | It breaks the second history for every name. Analyses of 0.4.0 look up five possible status streams, of which at least four are usually unknown. |
| Search all ranges for each unknown ID of an unmarked request | The cluster as a whole can tell the histories apart in that way, because a keyed ID shares 60 bits with L. But each of those lookups would scan the metadata of all ranges, and fail with any one of them. |
| Store a marker under L for each new name | Every keyed stream would depend on a second range, and it is a new stored format. |

None is cheap, and we first left the wrong answer. The second option is affordable after two restrictions, and is now built:

- New clients send a header, so only old and hand-written ones pay. Release 0.4.0 itself searched all ranges for each unknown name.
- `Describe` is not checked. It is the lookup of status streams, and after an unknown result the analyses of 0.4.0 search by name, which finds the right stream. Other queries are checked only for an empty page.

A subscription can precede its stream, so its check repeats each minute, in the background.
The other half of W26, in which a node of 0.4.0 reads `kv>=230` as the key `kv>`, is the behavior of that release. It is an upgrade step too.
