# A flush overlaps its batches, and reads ahead for all of their streams

## Problem

A range was flushed in batches of 64 streams, one after another, and each waited for one or two reads. A key of 3,700 streams thus needed 30 s on a store with 225 ms of latency,
while its node's buffers filled in 10 s. Each step of a replay paid the same. Release 0.5.0 stalled for 308 s after the kill of the owner of 40,000 streams.

## Design

A batch has three stages: it reads ahead, updates its trees, and writes their blobs together. The batches of all ranges overlap, as far as their memory allows.
