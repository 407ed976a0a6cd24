# Text and file formats

## Parsing values

A profile of a CSV import showed `strconv.ParseFloat` at 43%, and part of it in the arbitrary-precision fallback. A float32 that is printed with all of its digits, such as
288.80364990234375, is exactly representable, and the fast algorithm gives up on such input. That is the usual form of a sensor's value.
`textformat.ParseFloat` divides by a power of five with a sticky bit instead, and is tested and fuzzed against `strconv`.

| Single runs on a loaded host | Before | After |
| --- | --- | --- |
| JSON write body of 625 streams x 12 points (with the like change for integers) | 522 ns a point | 337 ns a point |
| CSV of 418 MB and 23 M points (with reused batches) | 5.6 s | 3.4 s |

The CSV reader is still one thread, at about 140 MB/s. Several files can be imported by several processes.

## JSON replies in bounded memory

`{"times": [...], "values": [...]}` has all times before any value. Reading the stream twice could pair the times of one snapshot with the values of another. A limit on the
point count would refuse reads that work in every other format. So the times are streamed, and the other columns are spooled, beyond 8 MiB to a temporary file.

## Parquet library

The first writer used `arrow-go`, which the Arrow replies need anyway. Its Parquet package imports the compute kernels, and added 79 CPU seconds to a cold build;
`parquet-go` adds 26. That matters for a first `go run` on two cores.

## Unknown streams

A write creates its stream, so a dashboard or a checker can legitimately read before the first write. The HTTP API and the client return an empty result. The CLI and `join`, where a
person has typed the names, return an error.
