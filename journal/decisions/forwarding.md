# A client routes around a faulty path

## Problem

When the clients could not reach a host that all servers reached, nothing was sealed, and writes stalled for as long as the fault lasted.
With 5% packet loss, TCP waited 200 ms for a lost packet, and 1 s for a lost SYN.

## Design

`internal/clientcore/pathselect` is a state machine. Each write queue has one, and the queries of a client share another.

- A late response only starts a race of probes, which the owner answers without a commit. A slow, paused or dead owner behaves alike on all
  paths, so it keeps its session and gets no resend.
- The forwarder copies bytes. TLS and the token end at the owner, which can be a node of the first release.
- A paused forwarder cannot overwrite a later write. If the owner had greeted its connection, the newer generation has closed it. Otherwise the
  client has sent no mutation on it. The owner's table of generations is a second check, so it can forget.
- Two route streams come from different racks or hosts, so one faulty host needs no failover at all.
- A node that reaches no other host cannot forward. It fails its HTTP requests instead, which took 1.3 s in a process test.

These options were rejected by reasoning, and not built:

| Option | Reason |
| --- | --- |
| Change the path after a timeout | Under overload, every session would resend to an owner that is already behind. |
| Heartbeats in the write stream | Nodes of the first release send none. They do not show whether another path works, so each pause would cause resends. |
| Race whole sessions instead of probes | A `WriteHello` closes the session that may still work. |
| A forwarder that decodes frames | It would write with its cluster certificate, and would need a second implementation for queries. |
| Faster route heartbeats | Every client would pay for them all the time, and a failover would still take their timeout. |

## Measurements

`fleet` ran on one host of 32 cores, with several faults of 2 to 7 s in each run. Versions alternated, and each figure is one run, in milliseconds.
"Before" is `cc23f7c`. The settled p99 omits the first 3 s of a fault. No run lost a point.

With 64 nodes, and `0fec61b` as "after". Other tenants delayed the processors throughout, and the fault-free p99 ranged from 22 to 96 ms.

| Fault on one host | Before | After |
| --- | --- | --- |
| Unreachable for 5 s: write stall | 5,062; 6,014; 5,055 | 251; 202; 139 |
| 5% loss: write stall | 1,497; 735; 262 | 501; 113; 1,066 |
| 300 ms of delay: write stall | 1,582; 1,155; 1,292 | 778; 632; 2,168 |
| The longest read of the run | 6,671; 6,670; 6,645 | 886; 788; 2,031 |

The guess that probes alone would cover a lost SYN was wrong: stalls of 1 s under loss remained, on separate machines too.
Dials are now hedged after 40 ms, and the current path gets a second probe before it loses a race. Those two changes were not measured separately.

With both, on 32 nodes. The first run of each version was disturbed: the fault-free p99 of "after" was 260 ms in it, and 12 ms in the others.

| Fault | Before | After |
| --- | --- | --- |
| 5% loss: write stall | 707; 754; 721 | 1,680; 116; 112 |
| 5% loss: settled p99 | 601; 637; 521 | 1,592; 48; 46 |
| 5% loss: seals | 6; 8; 7 | 4; 0; 0 |
| A paused node: write stall | 251; 164; 169 | 304; 144; 139 |
| 300 ms of delay: write stall | 1,224; 216; 256 | 490; 260; 230 |

Every path to a lossy or delayed host shares its link, so forwarding cannot help there. The gain under loss comes from TCP, and a delay ends with the seal.

The minimum retransmission timeout, on 32 nodes and a quiet host. The kernel rounded 5 ms up to 8.

| Measurement | 20 ms | 5 ms |
| --- | --- | --- |
| Fault-free p99 | 14; 34; 10 | 12; 9; 13 |
| Unreachable: write stall | 115; 110; 113 | 118; 120; 117 |
| Unreachable: settled p99 | 12; 12; 9 | 9; 8; 10 |
| Unreachable: write stall after the fault's end, with the return to the direct path | 16; 21; 12 | 12; 12; 10 |
| 5% loss: write stall | 96; 107; 88 | 101; 55; 329 |
| 5% loss: settled p99 | 46; 47; 42 | 35; 34; 35 |

The timeout stays at 20 ms. The lower one gains a quarter of the p99 but had the worst stall, and a kernel with a 100 Hz timer refuses it.

## What remains

- With 5% loss, the p99 stays at about four times the fault-free one. Only an exclusion of the host would restore it, and the faster
  retransmissions keep its lag below the thresholds of the outlier detector.
- The embedded etcd has no hook for the sockets of its members, so they keep the system's timeout.
- If one connection is dead while new ones work, the session is replaced only after its timeout of 5 s.
