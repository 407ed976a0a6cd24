# A refusal waits for the outcome of what was accepted

## Problem

`headroom`, 96 M points/s into 64 nodes on one host, acknowledged nothing for as long as it ran. The generator spent half of
its 10 cores encoding requests, and each node had refused 300 times with `unavailable`.

The replicas were slow, and a commit took over 4 s. A node whose window was full refused after 1 s, waited 1 s more for the
mutations that it had accepted, and then reported them as undecided. The client connected again and resent its whole queue. The
journal thus committed the same points again and again, and no acknowledgement found its connection open.

## Wrong guesses

- False takeovers. An earlier run had them, and [the silence timeout now adapts](takeover.md), but this one had none.
- The cost of sending layouts again. It was a quarter of the encoding, and an effect of the reconnects.

## Changes

They were applied together, and measured in one run.

- A refusal waits up to 30 s for the accepted mutations, so each connection that gets a mutation accepted makes progress.
- The client's 5 s timeout of a silent connection doubles, up to 20 s.
- The client encodes at most one request ahead of its socket.

The run then acknowledged up to 58 M points/s in each 5 s, with almost none in two of them, and caught up after 80 s.

`TestWritesAreAcknowledgedWhileCommitsAreSlow` delays a replica's acknowledgements in a proxy. With a refusal that waits 1 s,
a write of 20 MiB is not acknowledged in 30 s at a delay of 3 s. With a fixed timeout, neither is a single point at 6 s.

## The remaining bottleneck

At an eighth of the size, nodes spend 290 ns and replicas 146 ns of CPU time on each point, which is 42 cores at the full size.
`peer` needs 112 ns in all. The differences are twice the [messages](write-path-wakeups.md) of `fleet`, single frames that
cannot be [packed](point-block-encoding.md), and a quota that forces a flush about every 1,000 points of a stream. Their shares
were not measured.
