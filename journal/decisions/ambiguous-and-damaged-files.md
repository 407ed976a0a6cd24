# Ambiguous and damaged files

## Problem

About twenty constructed files were misread or refused, most of them without a message. Arrow and Parquet files of under 100 bytes ended `import` for lack of memory.

## Records of openHistorian

The source of its `ExportDataHandler` and of GSF's `Writer` shows the form: samples numbered from 0, no rate, the last number or 9999999999 as the count, and microseconds
cast to 32 bits. Every export of over 71.6 minutes therefore overflows. A decrease of over half of the range is taken as an overflow, and any other decrease is an error.
The tests generate that form. No file from openHistorian itself was available.

## The unit of a column in a CSV export

| Option | Result |
| --- | --- |
| `NAME [rad]` in the header | Renames the columns for every program that reads an export |
| A row of units, or a comment | pandas reads it as data |
| Infer radians from the values | A small angle difference in degrees has the same values |
| A metadata file of CSV on the Web | Chosen: the CSV bytes do not change. Standard output and HTTP have no such file, so `import` also warns about angles without a unit. |

## fastparquet

It crashed at the delta-encoded times of an export. The first guess was that data pages of version 1 avoid the crash, but fastparquet 2025.12 crashed at those too.
Times now have the plain encoding. An export of 2 million rows of four streams grew from 18.3 to 30.7 MB, which is 6.2 bytes for each row.

## Memory

Go cannot recover from a failed allocation, so each length must be checked before a library uses it. A child process with a memory limit would cover every length,
but needs other code on each operating system, and was not built.

| Change | What it stops |
| --- | --- |
| A verifier of Arrow metadata, with a budget of 16 times its size | Counts of fields, entries and buffers; cyclic fields |
| Reading an Arrow body as it arrives, and limiting a buffer to the largest compression ratio | Lengths of up to 4 GiB in a tiny file |
| parquet-go 0.34 instead of a verifier of footers | Counts and nesting in the footer |
| Comparing Parquet page headers with the footer | An allocation of 1.3 GB, which the first 200 mutations found after that upgrade |

Afterwards, 70,000 seeded mutations of 14 files and 200,000 executions of `FuzzImport` each allocated under 256 MiB.

That comparison missed a Parquet file whose footer and pages agree on huge sizes, so a limit on the decoded pages of all columns has replaced it.
The first guess was that page headers bound those sizes. The delta encodings have counts of their own, and 4 KB of them decode to 1 GiB,
so such pages are decompressed once more to check them. A fixed limit would either admit that file or refuse wide tables, so it grows with the size of the file.
