# The health of devices lives on one node, and only names are stored

## Problem

The status said "Problems: 0" while every device was silent, because only a collector's own metrics knew. The cluster must show the state of 40,000 devices from
1,000 collectors within 10 s, and must still list a dead collector after its own nodes have restarted.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Each collector writes status streams | It reuses the most. But 40,000 more streams appear in every listing, export and subscription, they need their own retention, and a cause is text |
| A lease or a key for each report in the config store | 500 commits a second, beside those of takeovers. A lease vanishes exactly when it is needed |
| Reports to three nodes, in memory | It survives one loss at once. But a rolling restart forgets a dead collector, readers must merge, and a removal needs tombstones |
| Reports to the owner of range 0, with each collector's device names in the config store | Routing, forwarding and takeovers exist already. The store is written only when a device file changes. The states are unknown for up to 5 s after range 0 moves |

With 500 pairs of collectors and 40,000 devices (`BenchmarkFleet`, without the network), the owner needs 49 ms for all reports of 2 s, and 22 ms each second to merge them.
The whole list takes 190 ms. Eight concurrent lists of 20,000 devices delayed a live write by 142 ms until the admission controller got that work, and by 44 ms afterwards.

## Related decisions

- Problems of devices do not clear `healthy` or fail `status --check`. The runbook's rolling restart waits for that command, and a large fleet always has a silent device.
- A collector that gets SIGTERM stays listed as down, unlike a node. Nothing takes over its devices.
- A reload keeps the connection of a device whose tags alone have changed. Those apply only to new streams, so a reconnection would lose frames for nothing.
- `tag --file` changes nothing if a name is unknown, as `tag` does. An empty cell keeps its tag, because a sparse sheet must not erase units.
  40,000 rows with five tags took 2.8, 3.1 and 3.3 s on a local cluster with 3 cores. The first version refused a column `KV` beside the tag `kv`; it now uses the stored key.
