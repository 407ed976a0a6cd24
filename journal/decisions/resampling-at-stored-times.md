# Resampling computes a quantity first

## Problem

Release 0.4.0 resampled the inputs of a quantity and evaluated it afterwards. Power is not linear in its inputs, and neither form of a phasor is smooth in every case: the polar one
breaks near zero, and the rectangular one when it rotates. Each fix added a guess: which form a row should use, whether a surge distorts it, what a lost frame was.
Five wrong answers stayed open, with errors of 33% at a reversal of the flow and over 120% for a fault next to a gap (`journal/bugs/quantities/resampling-*.md`).

## Decision

A quantity is evaluated at the stored times, and the resulting scalar is resampled. A scalar has no form, so nothing needs to be chosen, and no sample is estimated.
The rejected options below were argued, not built, unless they have a figure.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The default for a lower rate | The mean within half a period, which stays within its samples. It aliased, and is now [a limited filter](../bugs/quantities/default-downsampling-aliases.md). | The low-pass filter, which then omits 20 rows for each lost frame, and all of a short record |
| When the default is a mean | For each row with at least two samples | An estimate of the stream's rate, which needs neighbors and a tolerance. From 60 to 50 Hz, a plain mean is the nearest sample, up to 10 ms away. |
| A sample midway between two rows | Half in each | A half-open interval, which delays a ramp by half a sample: 0.075° for an angle at 0.05 Hz off nominal, from 120 to 30 Hz |
| The same, by integrating the line through the samples | No | It weights values that were not measured, and smooths a stream at its own rate. |
| A mean next to a gap | The mean of what exists, except for angles, which are interpolated | Interpolation for all, which turns a minute with one dropout into a single sample |
| `NAME.real` and `NAME.imaginary` | `previous` by default, and a refusal of the other methods | A refusal by default, which would break `export --prefix --rate` of any rectangular device |
| Regular samples for the filter | The largest distance of a row's window is at most 1.5 times the smallest | A running estimate of the period, which makes a row depend on the start of the query |
| The start of `unwrap` | A first pass over the margin counts its turns | An offset of the result, which is wrong for `unwrap(a) - unwrap(b)` or a product |
| A count for each row | None, because `windows` has it | A further column for each stream in every format |

Streams with different times now need a `tolerance`, and those of different rates meet only at their common times. That is the price of not interpolating inputs.

## Checks

`TestResamplingEqualsTheReference` compares all five methods with a reference of about 70 lines. Its signals are those of the five wrong answers, stored in both forms, with lost and flagged frames.
A run with 100 seeds for each signal found two things. The first row after a gap depended on a sample at exactly the filter's radius, whose rounded distance gave it a weight; that weight is now 0.
One generated angle stepped by exactly half a turn, which has no shorter arc, so the generator now avoids it. The reference shares the filter's weights, whose response has its own test.

## Size and speed

The files `trajectory`, `rotation_check`, `resample_rectangular`, `prediction` and `lost_frames` (944 lines) are gone. With `resample`, `sample_queue`, `lowpass`, `unwrap` and the new `mean_filter`,
resampling went from 1,848 to 764 lines.

Two streams of a day at 120 Hz, resampled to 50 Hz, took 3.2 to 4.0 s instead of 5.4 to 5.9 s. That compares the new default with the old filter.
These are three alternating runs of `BenchmarkQuantities` on 4 cores of a heavily loaded host.

## What a review changed

The test of a rotating angle had lost its missing frames, and its rate had become a divisor of the input's. With both restored, the default was 0.38° off at 0.28 Hz from nominal:
the mean of samples that are not symmetric around a row belongs to another time. The reference had the same definition, so it could not show that.
`auto` now evaluates their least-squares line at the row. That equals the mean for symmetric samples, and is exact for a steady rotation. Interpolating every such row was rejected, because it would not average the noise.

A step of exactly half a turn is taken as stored, which now has a test. On a cluster, `auto`, `mean`, `linear` and `previous` of a power equaled a separate NumPy reference within 4e-10 W,
through HTTP and Python, at four pairs of rates with lost and flagged frames.
