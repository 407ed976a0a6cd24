# One selector chooses every path

## Problem

A write reached its owner directly, through a [tunnel](forwarding.md), or through an [aggregator](aggregation.md). Each relay had its own race, margins, backoff and
return, and administrative calls had none. Three known stalls came from what neither race measured:

| Stall | Cause |
| --- | --- |
| An undo waited for over 30 s | Nothing ended a call on a silent connection |
| Writes stayed on a saturated path | With fair queueing, a probe on a new connection passes at once |
| A client filled its own uplink of 128 kbit/s | Every owner was late, and each probe is one or two TLS handshakes |

## Decision

An aggregator is now the *default forwarder* of `route.Selector`, and a ping is a probe that needs no new connection. Races, returns and their backoffs exist once.
The queue keeps only what is particular to aggregators: whether to use them, which ones, and their batches.

| Option | Result |
| --- | --- |
| Delete aggregators, and keep only tunnels | Not built. Without aggregation, 200 collectors without keys had a median of 200 ms instead of 54, and clients of 0.4.0 use it |
| Delete tunnels, and carry queries in channels | Not built. The relay would see the token and the data, and each query would need a second transport |
| Two kinds of path under one selector | Chosen |

- **Probes have a budget of bytes.** The first form refunded only a probe that was answered promptly. Five silent probes then left nothing for the forwarders of the fifth,
  which cost a tick. Now any prompt response cancels all debt, because it shows that the link has no queue. With 2 KiB/s, the narrow link of the test carried 7,699 of its
  8,000 bytes/s, including the client's new route watches, so the minimum is 1.5 KiB/s.
- **Saturation is judged by acknowledged bytes,** in a trial of another path. Starting a trial whenever a link has a backlog was rejected, because every producer of an
  overloaded cluster would resend. The owner's report that a request is still arriving shows that the network is the limit.
- **Administrative calls use HTTP/2 with pings,** on the selected path. A timeout cannot tell a silent path from a backup that takes hours.

## What failed

Four links lost their races in one tick. The first event excluded the slow aggregator, and moved all four. The other three events then found their links late on the
new aggregator, and excluded that too, until the slow one was the only choice again. The simulation showed a stall of 682 ms against its limit of 300. An event is now
ignored if its link has already moved.

## Cost

The files about aggregators in the queue went from 939 to 633 lines. Packages `route` and `producer` together went only from 4,057 to 4,003, because the budget and the trial are new.
A client without any acknowledged traffic whose probes are all silent now tries about four forwarders at once, and then one every 3 s. It used to try 15 in the first second.

The calls of a node for a snapshot still choose their paths by themselves, in `control/snapshot/owner_path.go`. They must not restart a call to an owner that only pauses.
