# The cost of an idle cluster

## Problem

An idle cluster of 64 nodes used 1.26 cores, with 84,000 context switches a second. The goal is 0.5 cores, with unchanged failure detection. **It is missed.**
The same cost is a third of `fleet-keys`, in which 56 of the 64 nodes have no collector.

## Roofline

| Each second | Count | Cores, at 15 µs for a message and as much for a wake-up |
| --- | --- | --- |
| Heartbeats to three replicas every 25 ms, and their responses | 15,400 messages | 0.23 |
| A loop probe of each node every 50 ms, through a peer | 2,600 messages | 0.04 |
| The wake-ups of one thread of each node for those | 7,700 | 0.12 |
| Raft, the polls of etcd and the polls of the nodes | 2,700 messages | 0.04, and 0.25 in the libraries |

So the intervals of the detector alone cost 0.4 cores, and etcd adds 0.3. Only rarer heartbeats reach the goal.

## Change

Each periodic task had its own phase, and so its own wake-up of two or three threads. `task.AlignDelay` now puts them on multiples of up to 50 ms of the wall clock,
and the idle heartbeat on multiples of 25 ms. The tasks of a process then share a wake-up, and a replica reads the heartbeats of many nodes in one poll.
The writer's tick also omits its heartbeat if an idle one has been sent since the last tick. No interval is longer than before.

The runs alternated on 5 CPUs of a busy host. Each cell has the cores, and the thousands of context switches a second.

| | Nodes | Replicas | Coordinators | Cores of all |
| --- | --- | --- | --- | --- |
| Before | 0.91, 46; 0.92, 46 | 0.35, 11; 0.37, 11 | 0.42, 17; 0.43, 16 | 1.68; 1.72 |
| After | 0.82, 36; 0.75, 36 | 0.24, 4; 0.22, 4 | 0.37, 10; 0.32, 10 | 1.43; 1.29 |

On an otherwise idle AMD EPYC with 32 virtual cores, one run with the change used 3.0 cores: 1.9 in the nodes, 0.4 in the replicas and 0.7 in the coordinators, with 47,000 switches a second.
That host was not measured without the change, and `fleet-keys` gained nothing on it. A switch costs about 60 µs there, three times as much as on the busy host, probably because it wakes a halted processor.
Later, three alternating runs on such a host gave 2.7 to 2.9 cores, against 3.5 to 3.9 for release 0.4.0. They include all other changes since that release.

The alignment is limited to 50 ms, so that the polls of a thousand nodes do not reach etcd in the same millisecond.

## What remains

The wrong guess was that the nodes' switches would halve. A node still has about 500 a second. The three responses to a heartbeat wake it separately, and
the runtime's monitor thread polls for up to a millisecond after each timer of the runtime and each system call of a tunnel. Running the loop probes and their tunnels on the event loop might
save 0.2 cores. It was not built, because a probe would then no longer take the way of a forwarded write.

Rarer heartbeats of idle nodes were not built either. A replica would have to know which interval a node uses, and the first write after a pause would wait for the longer timeout.
