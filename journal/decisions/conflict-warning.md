# How a query learns that it has conflicts

A reply must say that its interval has conflicting values. HTTP has its warnings in headers, which leave with the first 256 KiB of a streamed reply.

| Option | Cost |
| --- | --- |
| Ask the summaries before every query | One more round trip, with its read barrier, for each query. A warm query of one stream has only one or two |
| Let each page say so, and hold every reply until its end | Every raw export would wait, in a temporary file, for up to 10 s or 16 MiB. Longer ones would need trailers, which browsers drop |
| Let each page say so, and ask the summaries once the result exceeds 64 KiB | Nothing for a short result without a conflict; one request beside the many of a long result |

The third is built. The first two were not, so their costs are argued.

A page can also come from a read outside the interval, such as that of the streams' extent for an omitted bound. A marked page therefore only selects
candidates, and the summaries of the exact interval confirm them.

There is one warning for a query, because a clock step concerns all 22 streams of a device. It is placed first among the five headers: as the last to be
known, it would otherwise be dropped behind the warnings about status words. A tester found that the first version missed conflicts in the margins that resampling reads,
and in the status streams of `completeness`.
