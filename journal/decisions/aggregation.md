# Small producers write through an aggregator

## Problem

With [pacing](request-pacing.md) alone, 200 collectors on 64 nodes send 270,000 requests a second, and 1,000 need 30,000 connections.

## Design

[Protocol](../../docs/internals/protocol.md#aggregation) has the rules. A channel behaves like a TCP connection, so order, fencing and `may_be_stored` need no new rule.
The model in `test/modelcheck` shows the six rules on which that depends.

| Question | Chosen | Rejected by reasoning, and not built |
| --- | --- | --- |
| Who aggregates? | Producers on nodes with 40 active ones | All small producers: an idle cluster would get a further hop and a further failure |
| How does a new producer know? | It asks through an aggregator | Asking directly makes 1,000 starting collectors open 30,000 connections |
| Flow control | The client's window, and a limit that closes the channel | Credits are a second count beside the acknowledgements |
| Tokens | The aggregator passes on the name and scopes | Forwarding the secret protects nothing, because a node's certificate permits everything |
| An owner's session | The connection's reader runs it until it must wait | A goroutine wake-up for each of 600,000 requests a second |

## Measurements

The load is 4.8 M points/s into 64 nodes, for 8 to 14 s on a 32-core virtual machine that also runs the generator. Each row is one run, and was read back.
"Uneven" has three sizes of collectors. Bytes are TCP payload plus 52 for each segment.

| Collectors | Variant | Steal, cores | p50 / p99 / stall, ms | Server cores |
| --- | --- | --- | --- | --- |
| 200, uneven | `f6df7a1` | 0.3 | 1,382 / 3,088 / 3,988 | 21.3 |
| | Pacing alone | 1.9 | 200 / 728 / 1,147 | 17.8 |
| | Aggregation without the client's rounds | 4.3 | 69 / 208 / 301 | 18.8 |
| | Both | 2.2 | 54 / 135 / 203 | 18.2 |
| | Both, TLS: 4.4 bytes a value | 2.8 | 49 / 102 / 167 | 17.1 |
| | Both, 6 frames in each call | 3.6 | 25 / 60 / 97 | 15.5 |
| | Both, round trip of 30 ms | 2.7 | 83 / 168 / 248 | 16.4 |
| 1,000 | Both | 0.7; 5.7 | 121 / 271 / 551; 324 / 1,388 / 2,403 | 19.2; 17.1 |
| | Both, 6 frames in each call | 0.1 | 52 / 160 / 306 | 20.1 |
| 1,000, uneven | Both, TLS: 5.0 bytes a value | 5.5 | 251 / 604 / 1,080 | 16.5 |

With 200 collectors, a paused owner stalled writes for 255 and 362 ms, a paused aggregator for 301 and 648 ms, and a killed one for 475 and 318 ms.
The second run had 5.7 cores of steal time. After all 200 were disconnected for 60 s, their 288 M points took 12 s to drain, and two healthy nodes were sealed.

**The goal, a p99 of 100 ms on 16 cores, is met only by 200 collectors with 6 frames in each call.** An owner spends about 10 µs on each request of a
channel, without a single hot function, and 1,000 collectors send 650,000 a second. Only fewer owners for each collector would remove that.

## Failures

- **A race for each late link** (`7459cd7`) passed the simulation, and collapsed on a busy host. Every link was late, so 200 collectors sent 130,000 pings and moved 9,000
  sessions a second, and 1,000 stalled for 45 s. One race now decides for all links, and its thresholds rise with the recent pings and with late ticks.
- **Routes were the next bottleneck.** After a stall of 300 ms, each client fetched the whole table again, and each update copied it. A restarted watch now sends a digest, and
  tables share chunks. Together with fewer pings and batches, the latter lowered the stall for a killed aggregator from 1,497 to 475 ms.
- **Busy aggregators were sealed** on separate machines, for the round trip to their journal, which shared their event loop. They now relay on loops of their own.
- **An old owner was reached only after a probe,** which never succeeded if dials were slow. A closed first handshake now selects a direct connection.
- Counting the races that an aggregator wins narrowly did not help under 20% loss. The worst of 200 simulated stalls was 377 ms with and without it.
- Eight aggregators with rounds of 10 ms, and four with 15 ms, needed the same cores within the noise. Four remain, of which each uses a core for 1,000 collectors.

## Hundreds of collectors in a fault

With TLS, the crash of one host stalled 1,000 collectors for 25 s. Their reactions to the stall cost more than their writes, and so prolonged it.
The table has those that the code showed. The costs are calculated for 1,000 collectors, and unit tests count each reaction. The changes were not timed one by one.

| Reaction | Cost before | Now |
| --- | --- | --- |
| Probes of four crashed owners through 15 forwarders each, at once because each failed quickly | Up to 60,000 TLS handshakes, repeated after 40 ms | The rounds start after 0.25, 0.5, 1 and 2 s, so a takeover precedes most |
| A probe that beat both aggregators moved all stalled links to direct connections | 30,000 connections, which return only once no link is late | Four links for each race |
| A slow aggregator ended the trial of a first write | The same | Another aggregator is tried |
| A stalled collector replaced a source of its routes | 2,000 handshakes and tables a second | Only after 2 s without a new route |
| Each step of a rebalancing went to 3,000 watches | 3,000 messages for each step | After a burst of eight, about seven updates a second for each watch |

The price is paid by a collector that reaches an owner neither directly nor through its two aggregators: it finds a forwarder at least 250 ms later.

With all five changes and TLS, a host of four nodes was killed for 2 s, on one machine of 32 cores that also ran the generator. In one run each:

- 200 collectors stalled for 651 ms, and no healthy node was sealed. The p99 before the fault was 131 ms. The run was read back.
- **1,000 collectors still collapse.** They had stalled for 9 s when the run was ended after 70 s, without a read-back. Three runs without the changes and three with only the
  first did not finish either. The machine was saturated, and the collapse was not profiled, so its cause is open. The route watches are a candidate: each reconnects after 1 s of silence.

**No shorter stall is shown.** With 400 collectors on 26 nodes, which do not saturate the machine, the same fault cost 287, 511 and 272 ms with the changes, and 170, 311 and 304 ms
without them. Those runs alternated on a shared host, with the data in memory, and the builds also differ by other commits. The servers used 1% more, 6% less and 8% less CPU time.
