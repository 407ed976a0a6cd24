# The heap goal stays at its recent peak

## Problem

A quarter of all samples under `peer` were the kernel clearing new pages. On these virtual machines, touching 1 GB takes
0.65 s if the host has backed the pages before, and 3.4 to 4.1 s if not. That is also the probable reason for the slow
buffered writes in the reference measurements. A server's live heap falls by half at each flush, the runtime returns the
difference, and the next cycle faults it in again.

## Options

| Option | Result |
| --- | --- |
| `GOGC=25` on the replicas | Replica memory 1.2 against 1.7 GiB; speed not separable from run order |
| A fixed memory limit with `GOGC=off` | Not tried: an idle node would grow to the limit |
| Huge pages | 0.05 s/GB on backed memory, but 3.5 to 4.1 s/GB on new memory, in stalls of 8 ms. Not built |
| Goal = 1.4 times the highest live heap of the last 30 to 60 s | Kept |

## Result

The first comparison showed a gain of 20%, and it was an effect of order: the second run on a machine finds its memory backed.
With the order reversed on one of three machines, first runs gave 3.7 against 3.1 M points for each CPU second, and second
runs 4.3 to 4.5 against 4.5.

On the 32-core host, alternately, together with one sync goroutine in place of two: 7.2, 7.9, 7.6 against 4.7, 7.3, 7.8. That is
inside the old range, so no gain in speed is claimed. It stays for its memory: nodes peaked at 698 to 710 MiB against 794 to
899, and replicas at 1.1 to 1.2 GiB against 1.2 to 1.6. Setting `GOGC` turns it off.
