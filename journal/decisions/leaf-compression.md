# Leaf compression

## Problem

Two years of the reference fleet are 3e14 points, so one byte for each point costs 303 TB. Every point is also encoded
four times, on its node and on three journal replicas. The goals were 1.70 bytes for each point on a float32 random walk
(entropy 1.58), 2.1 bytes for each float32 value of the LBNL micro-PMU events, 4 ns to encode and 3 ns to decode.
General formats miss the sizes: on the LBNL channels zstd needs 3.2 to 3.7 bytes and Gorilla 2.6 to 3.1.

Sizes below are bytes for each point, in blocks of 1,024 (LBNL: one event, 131 to 200 points).

## Residual code and predictor

Commit 145880b counts bits for each option (`TestCompareOptions`), on float32 values, without times.

| Option | LBNL | 30 Hz voltage angle | Random walk | White noise |
| --- | --- | --- | --- | --- |
| Packed, groups of 32 | 2.261 | 2.280 | 1.629 | 1.653 |
| Packed, groups of 16 | 2.101 | 2.222 | 1.633 | 1.640 |
| Rice, groups of 16 | 2.043 | 2.312 | 1.649 | 1.598 |
| Exp-Golomb, groups of 16 | 2.038 | 2.286 | 1.698 | 1.640 |
| Packed or Rice; first or second difference | 1.962 | 1.648 | 1.635 | 1.603 |
| Packed or Rice; least squares, 2 weights | 1.980 | 2.215 | 1.635 | 1.566 |
| The same, each equation scaled to unit energy | 1.957 | 1.665 | 1.635 | 1.573 |
| Scaled, 4 weights | 1.942 | 1.710 | 1.635 | 1.561 |
| Scaled, 6 weights | 1.948 | 1.719 | 1.635 | 1.556 |
| 4 weights, groups of 8 | 1.912 | 1.681 | 1.648 | 1.574 |
| 4 weights, groups of 32 | 2.027 | 1.776 | 1.630 | 1.556 |
| 4 weights, groups of 16, with Exp-Golomb | 1.916 | 1.657 | 1.643 | 1.569 |

Chosen: groups of 16, the best of three codes for each group, and two weights fitted to a sample of at most 128 deltas.

- The guess that a longer predictor would matter was wrong. The group size matters more, because the variance changes
  abruptly during a sag. Groups of 8 gain 1.5% there, lose 0.8% on steady data and double the work on headers.
- Plain least squares fails on angles: one wrap from 180 to -180 degrees determines the fit.
- Table-driven entropy coding (tANS) was not built. On the random walk it could gain at most 3%, and a table does not
  amortize over a short block.

## What each feature gains

Each row is the final encoder with one feature disabled. Times are included.

| Feature | Data | With | Without |
| --- | --- | --- | --- |
| Predictor | LBNL float32; 30 Hz voltage angle | 2.189; 1.662 | 2.272; 2.216 |
| Exp-Golomb groups | LBNL float32; status word | 2.189; 0.059 | 2.203; 0.106 |
| Decimal mapping | 30 Hz frequency, parsed as float64; voltage, as float32 | 0.798; 1.151 | 4.594; 1.483 |
| Scaled mapping | 16-bit counts times pi/7, as float64; as float32 | 0.705; 0.806 | 5.542; 1.916 |
| Sign-last mapping | Zero-mean float32 noise; 30 Hz df/dt | 3.435; 3.868 | 4.035; 4.001 |

Still poor: values computed in float64 (LBNL power: 6.0), decimal text whose exponent varies widely (df/dt: 4.3), and a
float32 waveform that crosses zero (2.65), because the ordered integers are not linear across powers of two.

## Times

Real deltas are not constant, but they repeat with a period of 3 to 120 frames, and a gap shifts the phase. Delta-of-delta
coding pays for every irregularity in every second, and a table of offsets pays for 120 entries in every block. LZ77 over the
deltas pays once for each distinct feature: 16 to 35 bytes for a block under six rounding rules, and 6 to 7 bytes for each gap.
Random jitter falls back to the integer column.

The first search took the longest match, nearest first (commit 8258f0f). After a gap it is quadratic: with 1% of the
frames missing, encoding took 33 ns for each point instead of 10. The search now goes farthest first, skips sources that
run into a gap, and stops at a gap in the target: 11 ns, for 0.079 bytes for each time instead of 0.061. The pattern of a
float32 period with 1% gaps still takes 30 ns, and 20% gaps take 45 to 70 ns.

A 24-bit time base at 3,840 Hz has no short period, so the search runs for most tokens: 71 ns and 0.19 bytes for each point on a
shared host, against 6 ns at 120 Hz. Ending the full search after 16 tokens gave 40 ns and 0.37 bytes, and was not kept.

## Speed

One core of a shared 3.07 GHz AMD EPYC, on the random walk, in ns for each point. The goals are 12 and 9 cycles.

| Version | Encode | Decode |
| --- | --- | --- |
| First version (8258f0f), input in main memory | 8.2 to 9.6 | 5.8 |
| Final, input in main memory | 8.5 | 3.6 |
| Final, input in the cache | 5.2 | 3.4 |
| Final, in the cache, blocks of 360 | 7.2 | 3.9 |
| Final, in the cache, white noise (Rice groups and a predictor) | 8.5 | 6.4 |

Three changes were made together: float32 conversion by integer shifts, two's complement in packed groups so that decoding
needs no zigzag step, and loops unrolled by four. In the decoder's profile they took the conversion from 1.3 to 0.8 ns and the
residuals from 3.2 to 2.5 ns. They did not help encoding from main memory, which waits for its 16 input bytes for each
point: encode a block while it is in the cache. `GOAMD64=v3` made no measurable difference.

The speed goals are missed. The time is spread evenly over four scalar passes, and only SIMD would reduce it much.
The format permits that: the fields of a packed or Rice group have one width.
