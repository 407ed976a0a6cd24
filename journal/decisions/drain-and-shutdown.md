# Drain and shutdown

## Problem

A rolling restart must fail no write. The Go client retries by itself, but a node that exited right after its handoff cut off the HTTP requests that it was forwarding.
Nodes also stayed in their journal group for life, so a group could be neither removed nor usefully added.

## Shutdown

| Order | Objection |
| --- | --- |
| `http.Server.Shutdown`, then the handoff | It waits for the route and query streams, which never end, and the node is unreachable while it still owns ranges |
| The handoff, then the end of the journal, then the requests | On the last node nothing takes the ranges, so its requests could never finish |
| Fail `/healthz`, hand off, close the listener, finish the HTTP API's requests, and only then end the journal | Chosen |

No order helps a client that sends on an idle connection as the process exits, so during `--shutdown-delay` every reply closes its connection. The delay is 0 by default, because only a
load balancer gains from it.

## Changing the journal group

A journal cannot change its group, so a node hands off its ranges, opens a new journal, and gets ranges back by rebalancing. This reuses tested paths, and costs two moves of
each range. Transferring ranges directly from the old journal to the new one would halve that, but needs two incarnations in one process.

If each node reacted to the drain flag by itself, all would drain at once and have no target. So the controller moves one node, and only when no range is replaying or due to move.

The group with the fewest nodes is often a dead one. A group is therefore a target only while all of its members report to the coordinator.

## Metrics

A histogram of acknowledgement latency needs a clock reading for each write, and misses the stall that matters most, because that node is dead. So a node counts the heartbeats
in which its commit index stood still, and the coordinators time the takeovers. All else is read from existing state at scrape time.
