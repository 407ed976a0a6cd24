# A collector reads its sockets in shards

## Problem

One collector of 1,820 devices at 120 Hz used 2.05 cores, and the p99 of the age of the newest readable frame was 210 ms. The goals are 1 core and 80 ms.

## Roofline

A batch interval of 50 ms gives 36,400 batches a second, of six frames and 132 points each. The times are from profiles on 32 cores over loopback,
where the sender of a packet also pays for its delivery.

| Stage | Least work | Cores at that | At `067bd456` | At `b8852173` |
| --- | --- | --- | --- | --- |
| Read | One call for each batch: 12 µs, half of which is the TCP acknowledgement | 0.45 | 0.58 | 0.45 |
| Wake-ups | None for a frame | 0 | 0.31 | 0.04 |
| CRC, configuration, run | About 0.2 µs for each frame, with warm caches | 0.04 | 0.24 | 0.14 |
| Decode and encode | About 2 µs for each batch | 0.07 | 0.20 | 0.20 |
| Send | One message for each node and interval: 1,280 at 25 µs | 0.03 | 0.26 | 0.15 |
| Spool, responses, garbage and the rest | | 0.05 | 0.44 | 0.32 |
| Sum | | 0.64 | 2.03 | 1.30 |

The age is at least the interval, a frame period, a commit and the query, which is about 70 ms at its p99.

Each device had a goroutine that slept until just before the batch. That saved reads, but each of the 218,000 frames a second still woke Go's poller.
All devices were read in the same 10 ms, which needed 40 ms of CPU, and a device that came late waited for another interval.

## Changes

With 600 devices, 8 nodes and the simulator on 3 shared cores, alternately. Those cores were saturated, so the ages vary widely.

| Change, added to those above it | Cores | p50 of the age, ms |
| --- | --- | --- |
| None | 0.46, 0.50, 0.52 | 71, 85, 97 |
| `SO_RCVLOWAT`, and one goroutine reads each shard | 0.38, 0.42, 0.42 | 57, 70, 62 |
| `CombineWrites` | 0.37, 0.42, 0.40 | 55, 67, 54 |
| CRC by 8 bytes, and a loop for float phasors. The servers were newer too | 0.37, 0.39, 0.35 | 50, 49, 47 |
| Shards by owner, and a higher heap goal, which costs 96 KiB for each device | 0.37, 0.37, 0.33 | 49, 55, 41 |

The last changes hardly show there: with 8 nodes, a shard has few messages to save. By itself, checking a frame fell from 216 to 111 ns, and decoding it from 100 to 52 ns.

On 32 cores with 64 nodes, and a pair of collectors:

| Commit | Workload | Cores | Age: p50; p99 |
| --- | --- | --- | --- |
| `067bd456` | 16 s without faults | 2.13 | 65; 209 ms |
| `b8852173`, before the last row above | 16 s without faults | 1.30 | 44; 79 ms |
| `b8852173` | `fleet-devices-keys` | 1.33 | 39; 90 ms |
| `4e4efc31`, with all changes | `fleet-devices-keys`, three seeds | 1.33, 1.26, 1.25 | 41; 92, 38; 92 and 37; 87 ms |

Both goals are missed. Over half of the samples above 80 ms were in two periods of 3 s, each with the kill of a host.

The last row of changes was expected to save 0.2 cores, and saved at most 0.08. In the profile, sending fell from 0.15 to 0.07 cores and garbage collection from 0.12 to 0.06.
But reading rose from 0.45 to 0.50, and with ten shards the spool from 0.04 to 0.08 and scheduling from 0.04 to 0.07.

## Corrupt data

Each false SYNC word costs a CRC of up to 64 KiB. One device that repeated `AA 01 80 00` raised the median age of the other devices' frames from 0.13 to 0.51 s on a busy host,
because the search held the mutex that every batch needs. It now runs without that mutex, and such a connection leaves its shard. The median stays at 0.13 s.
The first corrupt read of a connection can still delay its shard once.

## Not built

- A longer batch interval saves the most, and misses the goal for the age.
- Suppressing the acknowledgement of each read would delay the frames of a device that uses Nagle's algorithm.
- A private epoll set, or io_uring. Every socket has data at every batch, so readiness is no information, and the entry to the kernel is 2% of the profile.

The remaining cost is the kernel's TCP receive path, and cache misses: each device's state is cold at each of its batches.
