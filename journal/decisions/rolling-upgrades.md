# Rolling upgrades

## Problem

A server of the first release erases the unknown fields of each record that it updates, leaves unknown keys out of its checkpoints, and
acknowledges a mutation kind that it cannot rewrite. No format can change while one may run. It has one usable property: it stops when the
`cluster` key changes, and does not start again unless `format_version` is 1.

## Decisions

| Question | Choice | Rejected without building it |
| --- | --- | --- |
| What stops old servers | One compare-and-swap raises `format_version`. Version 2 converts no data, so nothing is left to resume after a crash. | A new key, which old servers would ignore. |
| When | On the operator's command | As soon as every server is new. The last restart would then end the rollback, before anyone has observed the release. |
| How new servers tell that from a restore | The identity of a history is the cluster ID, the generation and the range count, and no longer the bytes of the key. Transactions still compare the bytes, so one that races with the finalization is decided again. | A restart of every server. |
| How a coordinator reports its version | In the value of its election key. The first release holds that key too, with an empty value, so every running coordinator is counted. | An RPC. Nothing records the address of an old coordinator. |
| How the status shows a pending finalization | In a field of its own | As a problem. The rolling restart waits for `status --check`, which would never pass. |
| The version after a restore | The highest of all sources. A replica saves its checkpoint before it accepts a kind of a new version. | That of the empty cluster which new coordinators create. Each restore would be a finalization. |

## Mutation kinds on the replica

`BenchmarkFindRequiredVersion`, on a saturated 32-core machine. Neither variant allocates, and the check runs outside the store's lock.

| Variant | Time for each mutation |
| --- | --- |
| Walk every field of each mutation | 43 to 54 ns in 3 runs |
| Read only its first field, where the node's encoder puts the kind (chosen) | 7 to 12 ns in 5 runs |

A version number in each record would cost less still, but it would trust the writer whose mistake the check is meant to catch.

## The end of mixed clusters at version 1

Servers tested for version 2 in about 30 places, and kept a second way to seal, transfer and flush. A starting server now raises version 1 to 2
in `configstore.Store.Load`, with the transaction of a finalization, so those tests are gone.

| Option | Result |
| --- | --- |
| Refuse to start until `finalize` has run | Rejected. The coordinators embed etcd, so the command needs running servers, and a restored backup would need it too. |
| Raise at once | Rejected. It loses no data, but the first step of a rolling restart would stop every other server, with no rollback. |
| Raise once no server of the first release answers or holds a lease (chosen) | One that is paused or cut off is fenced, as by `finalize --ignore-unreachable`. |

A replica or a node that is cut off only from etcd can still answer. A response that ignores a slice filter or a search therefore remains an error.
The tree and segment encoders keep their version 1 option, because the property tests generate the input of the decoders with it.

## Wrong guesses and limits

- Keeping unknown keys seemed to need only a map. The decoder also assumed that `cluster` sorts first, which a key such as `archive` breaks, and a
  restore deleted only the known prefixes, which would have mixed the keys of two generations.
- A checkpoint or a config store of a later version counted as damaged, so a restore replaced it. It is now refused. The `restore` of the
  first release cannot be corrected, so the runbook has the operator delete that binary.
- `finalize` cannot know of a node of the first release that is down, or of an old server that starts between its probes and its transaction.
  Such a server stops or never starts, which costs capacity and no data.
