# Finding a machine that is slow but alive

These rules were replaced by [one failure detector](failure-detection.md).

## Problem

A frame has streams on every node, so the slowest node sets the latency of the whole fleet. The first release took a node for healthy while
its heartbeats arrived. With one of 16 machines limited to 15 Mbit/s, writes stalled for 42 s, and its nodes were sealed and rejoined 16 times.
With 300 ms of delay nothing was sealed, and the median of the fleet rose to 860 ms.

All figures here are from `fleet` on 64 nodes over 16 virtual machines of 4 cores, unless they say otherwise.

## One signal

The starting design had three inputs: silence, commit latency, and reports of clients. We kept one. A replica puts its time into each response,
and the writer echoes it. The age of the echo rises with delay in either direction, with retransmissions, with a queue on a link, and with a
pause. It needs no synchronized clock and no trust in a client. It travels with the data, and so sees the queue that the data sees.
A path that fails only for clients is invisible to it, and is left to [forwarding](forwarding.md).

## The limits

The first limit was a lag of 80 ms, at four times that of the peers.

| Fault | First release | Limit of 80 ms |
| --- | --- | --- |
| Link of 15 Mbit/s | 42 s | 332 to 448 ms |
| Delay of 300 ms | 2.8 s | 290 to 306 ms |
| Silent host | 0.85 to 1.6 s | 265 to 480 ms |

It also sealed two healthy nodes in 12 minutes. We then turned sealing off, and logged every lag in two runs of 10 and 6 minutes.

| Cause | Frequency | Longest round trip | Longest gap between messages |
| --- | --- | --- | --- |
| A flush on the same host | 1 of 77 flushes above 80 ms, in the run that logged them | 103 ms | 82 ms |
| A whole host, with no work of ours that explains it | About every 5 minutes | 419 ms | 122 ms, in the run that logged gaps |

Our first guess was that the hypervisor paused the machines. A real-time thread on each core never missed 25 ms, so it was not that.
The finding that mattered is that a busy host delays its messages far longer than it stops them. Silence and delay therefore have separate
limits, 130 and 180 ms. A limit of 220 ms was tried first, and made the simulated slow link exceed its 300 ms. The hosts of the second row are
still sealed at times. They stall the fleet for as long as a takeover does, so little is lost.

## The budget

At first the detector found nothing while a quarter of the nodes were slow. A lost rack then waited for the 500 ms of silence, and a slow rack
for ever. A second tier now seals any minority.

- Without the condition that a whole host is behind, that tier sealed single survivors that were busy with the previous takeover. One run of
  9 minutes, beside a history checker that forces flushes, had dozens of such seals.
- The hosts of a site fall silent some tens of milliseconds apart. The first takeover gave its ranges to the other silent hosts, which then counted
  as replaying, and it raised the peaks against which they were compared. The seals took 404 to 528 ms from the first to the last. They take 68 to 163 ms
  now that an overdue node is no successor, and silence is compared with the present lag of the majority.

## Other options that failed

- The median of the peers, in place of the upper quartile, sealed a healthy node on a development host with a load average of 180.
- Readmitting the nodes of a host in turn (3e06f22) took four times as many rounds of handoffs, each with a stall of 100 to 150 ms.
- A slow link looks healthy without load, so each readmission of its host fails again. A relapse therefore skips a level of quarantine. The four
  nodes of such a host also reached the limit one after another, over 240 ms, for a stall of 652 ms. They are now sealed together.
- One shared plan among the coordinators (20da751) gave stalls of 291 to 364 ms for a silent host, against 290 to 480 ms without.

## What remains

A host with 5% packet loss, or 25 ms of added round trip, stays under every limit. The fleet's latency is then that of this host.
