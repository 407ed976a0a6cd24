# Backfills and exports yield to live frames

## Problem

In `saturation`, 1,000 collectors write beside uploads, backfills and exports, with 64 nodes and the generator on one 32-core host. The live writes fell behind without a limit, by 28 s within 45 s.
No node saw that: a write spent 20 ms in it. The frames waited in the generator and the aggregators, which lacked processors.

The [admission controller](admission.md) did not help. Each node has slots for half of the host's processors, and its minimum share of them is 1.5 cores. The 64 nodes together could use 96.
A backfill through the Go client was not charged at all before its points were in the buffers.

## Options

| Signal | Result |
| --- | --- |
| The commit of a small write is 40 ms slower than normal | With 13 nodes on 5 cores, the median live write fell from about 400 to 250 ms, and the goodput from 7 to 4 M points/s. It gives up goodput while live writes still keep up, and misses their wait outside the node |
| Live frames arrive older than is normal for their session (chosen) | It includes every queue before the node, and needs no agreement of clocks |
| A lower priority for the threads of bulk work | Not built: the Go runtime waits for such a thread in each garbage collection |

While live requests are late and the process's timers are late too, the bulk classes share an absolute number of processors, from a half down to 1/32.
A backfill is recognized by its timestamps, and charged 1 µs for each point. One that gets no turn within a second is refused as `overloaded`, which keeps its producer from probing other paths.
Backfills first shared the queue of the exports. Beside eight of those, none ever reached its front within that second, so they now have a class of their own.

The size of a mutation cannot identify a backfill. A live producer that is behind joins its frames into large mutations, and would be slowed further. For the same reason, a session that also carries live frames is exempt.

## Results

`saturation` was shortened to 30 s, with the background from 6 s and a host killed at 20 s. The runs were on a quiet 32-core host, one for each row unless it says otherwise, and were stopped before their read-back.

| Signal | Worst live write, s | Median live write in each 4 s, ms | Goodput under the background, M points/s |
| --- | --- | --- | --- |
| None | 28, rising | 500 to 7,200 | 11 to 37 |
| Late timers alone, because every frame looked late (see below) | 5.8 at the onset, 4.5 at the kill, then 1.5 | 200 to 530 | 10 to 12 |
| A quarter of the requests are 300 ms late | 32, rising | 300 to 3,500 | 12 to 28 |
| A sixteenth are 100 ms late (chosen), two runs | 11.7 and 7.0 at the onset, then 5.8 and 3.9 | 250 to 690 | 8 to 14 |

The live load is 7.4 M points/s. The third row failed because only a few large collectors fall behind, and each of their requests counts once.

Shedding protects the live frames at the cost of goodput, so it misses the goal of 90% of the peak.

## Wrong guesses

- The first limit for a live timestamp was 5 minutes. A descending backfill that starts at the present stayed within it for 10 s.
- A charge of 200 ns for each point still let the backfills saturate the host. The generator, the replicas' rewrites and garbage collection cost more than the node's own work.
- The normal age included a session's first frame. The generator sends that long before its schedule starts, so every later frame looked late.

## Refusing load above the capacity

By default, a `Writer` buffers and retries, and release 0.4.0 documents that. A refusal would make such programs drop frames that their buffer has room for, so the default is unchanged.
With `FailWhenFull`, which the HTTP API uses, a write now fails at once if a node that still acknowledges would need 15 s for the backlog. In a model at two and five times the capacity, no accepted write waits for 30 s, and the node stays busy.

The loss of one of 64 nodes also reduced the number of aggregators from four to three, which moved a quarter of all sessions during the takeover. That number now falls only in steps of two.

## Smaller runs that were read back

On 5 CPUs of a busy host, with the data in memory, each ran once for 30 s. A backfill waited for up to 21 s, which the progress lines of the generator include and the stall does not.

| Scale | Live M points/s | Worst live write, ms | Median, ms | Background M points/s | Healthy nodes sealed |
| --- | --- | --- | --- | --- | --- |
| 0.0625 | 0.47 | 412 | 56 | 16.9 | 0 |
| 0.15 | 1.14 | 751 | 92 | 4.6 | 1 |

Shedding cannot help once the fixed costs fill the processors. With 70 collectors and the whole cluster on one core, one run passed with a stall of 5.6 s. Two more, at a load average of up to 175 on that host,
made almost no progress for minutes. In one of them and a larger one, the servers took 88% of their core for heartbeats, polls and connections, and the generator spent over a quarter of the rest on dials. That remains S19.
