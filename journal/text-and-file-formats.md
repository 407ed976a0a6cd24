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

## The long layout

A file with one row for each device stored only its last device, and reported every row as stored. The only check compared the text cells of consecutive rows, so it missed
numeric IDs and blocks. Three ways to find key columns were considered.

| Evidence | Why it is not enough alone |
| --- | --- |
| The name | A recorded file has a constant `TermID`, and its streams must keep their names. `ID` often numbers the rows. Names come in any language. |
| Repeated times | A historian that stores only changes gives each signal its own times. Devices 1 to 5 at 1 Hz have exactly the cells of samples 1 to 5 of one device. |
| A first pass over the file | It parses the file twice, and standard input has no second pass. It was not built. |

Detection therefore uses names and repeated times, in the first 512 KiB and in 32 probes of 16 KiB. A guard stops the import at a key that the probes missed. Integers under an
unknown name are an error. The first version took any name that ends in `No` for an ID, which would have made a device of each `Sample No`, and it did not take `4.0` for an integer.

## Counting replaced points

The highest time of each stream cannot tell a repeated row from a late one, and a set of times needs at least 8 bytes for each point. Counting in the store would include the points of earlier imports.
So the times are kept as compressed second differences, in one log for all columns that have the same times, and only blocks that overlap are decoded at the end.
A second log of the times of rows made the number of repeated rows exact where cells are blank. It raised the peak memory for 10 M rows of one column from about 141 to 157 MB, and was removed.

## COMTRADE time base and line frequency

Nine fractional digits in the start time select a nanosecond base, and the line frequency may be empty. python-comtrade accepts both. Gemstone.COMTRADE throws an exception on the empty line, and
always multiplies by microseconds. A microsecond base with a multiplier such as 0.001 keeps the resolution in both: on a micro-PMU event, python-comtrade returned every time exactly, and
Gemstone within its tick of 100 ns. An unknown line frequency is written as 0, because a default of 60 would be wrong for a 50 Hz grid.

## JSON replies in bounded memory

`{"times": [...], "values": [...]}` has all times before any value. Reading the stream twice could pair the times of one snapshot with the values of another. A limit on the
point count would refuse reads that work in every other format. So the times are streamed, and the other columns are spooled, beyond 8 MiB to a temporary file.

## Parquet library

The first writer used `arrow-go`, which the Arrow replies need anyway. Its Parquet package imports the compute kernels, and added 79 CPU seconds to a cold build;
`parquet-go` adds 26. That matters for a first `go run` on two cores.

## Unknown streams

A write creates its stream, so a dashboard or a checker can legitimately read before the first write. The HTTP API and the client return an empty result. The CLI and `join`, where a
person has typed the names, return an error.
