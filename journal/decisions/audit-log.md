# Where the audit log lives, and who writes it

A collector's token could delete a stream, and nothing recorded that. Nodes have no disk, and the config store can be restored from an older
state, so neither can keep the record. Only the chosen design was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Keys in etcd | The log is unbounded, a restore loses its tail, and deletions would begin to depend on etcd. |
| A field of the journaled mutation | It is atomic with a deletion. But every flush and replay would have to extract it, and retention, snapshots and refusals would need a second mechanism. |
| Objects, and no operation without its entry | Deletions, and the writes behind them, would stop during an outage of the object store. `attest` is needed just when no node may be running. |
| Objects, with a bounded wait | Chosen. An entry is lost only if the object store is down and the server exits before it returns. |

The owner of a stream checks and records a deletion, because that is the one point which HTTP, the native stream and tunnels share. The HTTP API
reaches the owner with the cluster's certificate, so each such request opens its own writer, which names the caller in a header. That also keeps
the wait for the object store away from the writer that all HTTP writes share. The first version lost that header in the upgrade request, and
attributed HTTP deletions to the certificate; the end-to-end test found it.

With the history checker's deleting clients, the worst write stall of a takeover was 522 ms with the object store down, and 1,099 ms
with 1 s added to each of its requests (one run each, on a shared machine).
