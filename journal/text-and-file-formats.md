# Text and file formats

## Parsing values

A profile of a CSV import showed `strconv.ParseFloat` at 43%, and part of it in the arbitrary-precision fallback. A float32 that is printed with all of its digits, such as
288.80364990234375, is exactly representable, and the fast algorithm gives up on such input. That is the usual form of a sensor's value.
`textformat.ParseFloat` divides by a power of five with a sticky bit instead, and is tested and fuzzed against `strconv`.

| Single runs on a loaded host | Before | After |
| --- | --- | --- |
| JSON write body of 625 streams x 12 points (with the like change for integers) | 522 ns a point | 337 ns a point |
| CSV of 418 MB and 23 M points (with reused batches) | 5.6 s | 3.4 s |

## Parallel import

One thread read about 130 MB/s. The file is now cut into chunks of 2 MiB, which are parsed at once and written in order. Three alternating runs on 388 MB and 23 M points, on 14 shared cores,
took 2.86 to 2.99 s before and 0.96 to 1.11 s after.

A quoted cell can contain a line feed, and counting quotes is wrong for files with a stray one. So a chunk ends at its last line feed only if its last quote certainly closes a cell. Otherwise the CSV
library finds the boundary, serially.

## Hexadecimal words

A status of `0800` was stored as 800, and `00E1` as 0. A sample cannot decide the radix, because a healthy device sends `0000` for hours. Such a column therefore stays undecided, and the import
stops at the first cell whose two readings differ. Refusing every status column of four digits would also refuse this project's own exports, so a name with a `/` is exempt unless a cell has a leading zero.

## JSON replies in bounded memory

`{"times": [...], "values": [...]}` has all times before any value. Reading the stream twice could pair the times of one snapshot with the values of another. A limit on the
point count would refuse reads that work in every other format. So the times are streamed, and the other columns are spooled, beyond 8 MiB to a temporary file.

## Parquet library

The first writer used `arrow-go`, which the Arrow replies need anyway. Its Parquet package imports the compute kernels, and added 79 CPU seconds to a cold build;
`parquet-go` adds 26. That matters for a first `go run` on two cores.

## Unknown streams

A write creates its stream, so a dashboard or a checker can legitimately read before the first write. The HTTP API and the client return an empty result. The CLI and `join`, where a
person has typed the names, return an error.
