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

## COMTRADE sample rate and digital channels

Both readers ignore the timestamps of a record that has a rate. Writing the tag `rate` would therefore move every sample after a gap, by up to 3.54 s in a recorded capture.
The writer instead narrows the interval of periods that fit every row within 1 µs, and states the rate with the fewest digits in it. On nine exports, as `.cfg` and `.cff`, both readers
returned every value and bit, and times within 733 ns. A record of five samples at 15,360 Hz gets 15,400 Hz, which is within that tolerance. Times in whole milliseconds at 30 Hz get no rate.
The importer prefers the timestamps of this project's own records, because times that are 1 µs off would double the points of the original streams.

Digital channels follow tags, and not the values 0 and 1, because a current of zero would otherwise become one. They have no marker for an absent value, so a column with one also keeps its analog channel.

## Importing other formats

Parquet and Arrow tables have the same questions of layout as CSV. A second detector would have to repeat every rule, and converting whole files to CSV would print and parse each value.
So only the sample, the times and the keys become text, and values are copied. That costs little in the wide layout, but is the bottleneck of the long one, which has a time and a key for each point.

| 20 streams, or 119 in a capture; three runs, two local nodes, 32 shared cores | 20,000 points | 20 M points | CPU time for 20 M |
| --- | --- | --- | --- |
| CSV | 0.13 to 0.14 s | 0.83 to 0.89 s | 4.2 s |
| Parquet | 0.12 to 0.15 s | 0.77 to 0.85 s | 3.3 s |
| Parquet, long layout | 0.14 to 0.16 s | 2.13 to 2.35 s | 17.5 s |
| Arrow stream | 0.13 to 0.14 s | 0.82 to 0.99 s | 2.2 s |
| Feather with LZ4 | 0.12 to 0.15 s | 1.03 to 1.27 s | 2.4 s |
| COMTRADE, ASCII | 0.08 to 0.09 s | 1.61 to 1.65 s | 2.2 s |
| COMTRADE, BINARY | 0.07 to 0.08 s | 0.73 to 0.81 s | 1.3 s |
| C37.118 frames | 0.08 s | 0.78 to 0.91 s | 1.2 s |
| C37.118 in pcap | 0.07 to 0.12 s | 1.10 to 1.16 s | 1.7 s |

No maintained Go library reads COMTRADE, so that reader is the project's own. Rates take precedence over timestamps: of python-comtrade's three sample records, one has only zeros as timestamps,
one starts them at 72,500, and one has them in another unit than it declares. Gemstone.COMTRADE adds the time code to get UTC. The importer subtracts it, as for any UTC offset;
the text of the standard was not available to confirm that.
Secondary values are not converted, because both readers return them as recorded by default.

Captures pass through the collector's receiver, so they get its stream names, leap seconds and changes of configuration. `gopacket` reads pcap files and reassembles TCP.

## JSON replies in bounded memory

`{"times": [...], "values": [...]}` has all times before any value. Reading the stream twice could pair the times of one snapshot with the values of another. A limit on the
point count would refuse reads that work in every other format. So the times are streamed, and the other columns are spooled, beyond 8 MiB to a temporary file.

## Parquet library

The first writer used `arrow-go`, which the Arrow replies need anyway. Its Parquet package imports the compute kernels, and added 79 CPU seconds to a cold build;
`parquet-go` adds 26. That matters for a first `go run` on two cores.

## Unknown streams

A write creates its stream, so a dashboard or a checker can legitimately read before the first write. The HTTP API and the client return an empty result. The CLI and `join`, where a
person has typed the names, return an error.
