# Checking the collector at full size

No workload sent C37.118 frames through `phasordb collect` and compared the values. An earlier script only counted frames, so it could not
see a replaced frame, or a row that mixes two frames. The redesign of the collector needed both checks.

## Design of `fleet-devices`

| Question | Options | Choice |
| --- | --- | --- |
| How does the checker identify a frame whose time repeats? | Store every sent frame (400 M values); derive the values from the time | The first magnitude is the frame's index, and all other values are functions of it. A time is then no key, and nothing is stored |
| Which frames must survive a kill? | All that were sent; those that the collector counted | Each collector has its own listener, so the simulator knows which process got a frame. A process that is killed is excused for its last second. The other collector of the pair covers that second |
| When has the load ended? | Retry the read-back until it passes | The collectors' gauges of their backlog reach 0. Retrying would hide a late frame, and the final flush needs a cluster without writers |
| What is the latency? | The acknowledgements, which only the collector sees | The age of the newest frame that all 22 streams of a random device have |

## Results

With release 0.4.0 at a fiftieth of the size, the check reported 240 frames as lost: those of the clock step, which that release puts under other names.
That showed that it can fail. A review found that it accepted a frame which only the query of a run returned, although no conflict covered it; that is corrected.

At `30659d83`, on 32 cores that ran nothing else:

| Seed | Distinct points | Lost or wrong | Frames in a second version | Cores of a collector | Age of a frame: p50; p99 | Lag of the simulator |
| --- | --- | --- | --- | --- | --- | --- |
| 3500 | 410 M | 0 | 51,338 | 2.15 | 891; 4,074 ms | 3.9 s |
| 3501 | 418 M | 0 | 53,189 | 2.14 | 1,318; 4,020 ms | 3.9 s |
| 3502 | 414 M | 0 | 52,091 | 2.16 | 768; 2,728 ms | 3.5 s |

The guess that 32 cores would have room for a pair was wrong. The nodes used 700 CPU seconds, the replicas 505, the coordinators 60 and the simulator with its checker 320,
and the host was saturated. The ages therefore mostly measure the simulator's lag, and the goal of 80 ms is far away. The replicas used 0.72 times
the CPU of the nodes, against 0.39 in `fleet-crash`; that has not been profiled, and is the first thing to examine. The simulator needs its own cores before its ages mean much.
