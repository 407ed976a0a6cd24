# Write buffer

## Problem

A frame appends one point to each of 625 to 12,500 streams, and a node must hold 22.5 M points in a part of 512 MiB. Plain
columns need 360 MB. The goal was 10 ns for each point from the append through the flush.

Times are from one core of a shared AMD EPYC virtual machine, on which one binary varied from 18 to 28 ns between runs.
Differences below about 30% are not reliable.

## Layout

Points are logged in a tail and compressed 1,024 at a time, so that a flush can store the chunks as leaves.

| Tail | Memory at 12,500 streams | Result |
| --- | --- | --- |
| Two plain columns | 205 MB | Rejected by calculation |
| A tag byte and a float32, on the heap (f7891e7) | 67 MB | 40 to 52 ns at 625 streams, 64 to 68 ns at 12,500, with the flush |
| 40 bits, staged in 128 inline bytes (aac3726) | 67 MB | 37 ns at both sizes, with the flush |

The first guess was that two cache lines for each point would be cheap. At 12,500 streams, 44% of the profile was the one store
to the tail: the tails lie on more pages than the TLB holds. Staging moves that miss to every 23rd point. The same commit
replaced the float32 conversion by the top 35 bits of the float64, and made the benchmark's generator cheaper (it was about a
quarter of the time at 625 streams), so only the convergence of the two sizes can be credited to staging.

| Later change, without the flush | 625 streams | 12,500 streams |
| --- | --- | --- |
| `AppendPoint` | 20 to 30 ns | 29 to 32 ns |
| `AppendFrame`: one loop without calls | 16 to 21 ns | 23 to 25 ns |
| `Append` of 12 points, with the state in registers | 15 to 18 ns | 20 to 25 ns |
| `AppendFrame` with a first pass that touches 32 buffers (not kept) | 19 to 23 ns against 19 to 28 without | 43 to 49 ns against 26 to 45 without |

A second wrong guess was that the host disables speculative store bypass. A loop of dependent stores ran at 1 ns an iteration,
as fast as a loop of loads. The time is simply instructions: in one profile of 28 ns, the codec took about 8, staging 10,
decoding the tail 3, and the summary 3. The goal of 10 ns is missed, and the codec alone takes more than half of it.

## Chunk size

| Points | Written bytes for each point, 625 streams | The same, 12,500 streams flushed every 10,000 points | Buffers at 12,500 streams | 2,000 exact windows |
| --- | --- | --- | --- | --- |
| 512 | 1.800 | 1.834 | 287 MiB | 4.4 ms |
| 1,024 | 1.731 | 1.747 | 283 MiB | 5.4 ms |
| 2,048 | 1.693 | 1.703 | 329 MiB | 6.9 ms |

2,048 saves 2% of the storage. It needs larger tails, and doubles the span of a bottom node, which made 3,033 aligned windows
over 100 M points take 5.6 ms instead of 0.3. The size is not part of a stored format, so it can change later.

## Late points

If 1% of the points are late, every chunk would overlap its predecessor. Points that are not later than the previous chunk go to
a chunk of their own. The merge orders decoded runs by their next point, so a sparse chunk forces only the leaves that it has a
point in to be decoded. When every leaf has one, the flush takes 17 to 29 ns for each point instead of 6 to 7, and storage
grows from 1.73 to 1.81 bytes.
