# Write connections outlive route changes

## Problem

A handoff made its source refuse a write and close the connection. A route change closed it too, if a sent mutation had moved. The client then
connected again, started with 16 KiB, and resent mutations that the journal already had. All other ranges of that node waited meanwhile.

## Design

| Need | Chosen | Rejected by reasoning, and not built |
| --- | --- | --- |
| Journal no resend | The next connection continues the count of mutations, and the greeting says how many the node has | A number in each mutation needs a set for each producer and range, and the bytes still travel twice |
| Keep the connection | The refusal has the same count, and the client resends the rest on that connection | Accepting some columns makes the node encode blocks |
| Resend a backlog fast | Divided blocks are joined, up to 4,000 points | A second connection adds a handshake. A backlog of 250 ms among 12 survivors is only 21 ms of one node's traffic |

A mutation that its former owner accepted, but had not acknowledged when its range moved, is still journaled by both owners.

The client also regrouped all columns of a stream set at each route change. Regrouping only the affected shards lowered
`BenchmarkEncodeFrameAfterAHandoff` from 4.1 to 4.9 ms to 1.2 to 1.3 ms (three alternating runs).

## A failure: refusing early layouts

A client can learn of an assignment before the new owner does. Commit 0396158 refused such a layout at once, and told the client when to retry, so that
it could not block the connection. That passed the simulation, but on separate machines a round of handoffs stalled writes for up to 2.6 s. Each retry
contained a newer early layout, and each refusal discarded the whole request and its definitions. Since 50b1bad the node waits for the assignment again.

## Where the time goes

Temporary code traced one run of `fleet` with a crash and a rejoin, on a 32-core host that the load kept three quarters busy. It still refused early layouts,
which were 56 of those in the takeover. Times are in milliseconds from the first event.

| Event | Takeover | Round of 12 handoffs |
| --- | --- | --- |
| Sources stop serving | | 0 to 66 |
| Longest commit in the config store | | 53 |
| Clients apply the routes | 0 to 12 | 7 to 111 |
| New owners apply the assignment | 5 to 37 | 8 to 97 |
| The backlog is acknowledged | 23 to 76 | 8 to 129 |

The p99 of a write without faults was 32 ms in that run. So the takeover is about the slowest survivor's watch plus one slow write, and a round of handoffs
is several commits in sequence. The client holds its mutex for 0.1 to 0.8 ms to apply routes, and for up to 13 ms on the busy host.
