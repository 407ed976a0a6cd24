# The importer refuses where it used to guess

## Problem

Release 0.4.0 chose between two readings of a table by the shape of its data, and exited with 0 when it chose wrongly.

| Input | Reading of 0.4.0 | Mechanism |
| --- | --- | --- |
| `Houston Time` | UTC, with a warning | A list of words that name a zone |
| `p(FLOAT)`, `V (avg)` | The units `FLOAT` and `avg` | A list of texts that are no unit |
| `2048` in `Status` | Decimal, but `8000` was refused | The radix that sets fewer bits |
| `SampleNumber` 1 to 9 in the first rows | 9 samples per second | The extremes of a sample, and a later check of the rate |
| Text that alternates, or comes in blocks, at distinct times | A key, or ignored | Cycles, blocks and sequences of the cells |
| `North` beside `NORTH` | Two stations | None |
| A Parquet decimal with `--decimal-mark ,` | 49.950 became 49950 | Decimals were converted to text |
| `1_0` | 10 | `strconv.ParseFloat` accepts Go's syntax |

## Decision

**Lists name what is safe.** Both lists above named the exceptions, so each unlisted word gave a wrong result, and several fixes had only extended them. They now name the words that are
no zone, and the texts that are units. An unlisted word gives a refusal, or a stream without a unit. The city lookup, the proper-noun rule and the warning are deleted.

**Names and overwritten rows decide keys; the order of the cells does not.** `docs/internals/import.md` has the table. The rate of sample numbers and the radix of a word of 4 or 8 digits need a flag.
That deletes `samplerate.go`, the bit count, and the measures of cycles and blocks.

**Typed cells are never parsed as text.** A decimal is a numeric kind, and a numeric column has no radix or decimal mark, also if it holds the times.

**One parser reads users' numbers**, also in flags, parameters and tags. It refuses underscores. Integer flags and `exclude_status` also refuse leading zeros: `--id-code 0060` was 48.

## Options that lost

- **Warn about similar keys.** The streams would still be split. Merging them silently is wrong too, because `Va` and `VA` can be a voltage and a power. So the default refuses.
- **Resolve spellings while chunks are parsed.** The first spelling depends on the file order, so a chunk with a new key would wait for all earlier ones. Runs are renamed afterwards instead.
- **Normalize all names to NFC.** That would rename the streams of files that 0.4.0 imported correctly.
- **Require `--radix` for every status above 9.** `Quality=192` is an ordinary column, and nothing in it suggests hexadecimal. Unpadded hexadecimal without letters therefore still needs the user's flag.
- **Always try single quotes as a second dialect.** It won on files with double quotes, because splitting a quoted cell yields more numbers; two existing tests caught that. It is now tried only if a single-quoted number exists.
- **Refuse whenever any integer column separates repeated times.** A measurement always does, so the message named the wrong column. The sawtooth test stays, but it can only cause a refusal.
- **A new, shorter list of key names.** All tests passed, but a comparison with 0.4.0 showed renamed streams: `PMU` beside `Tag` had become a value instead of a part of the name.
  A silent renaming is worse than a refusal, so the old names stayed. Such a comparison on 6,000 random tables then guided the remaining rules.

## Results

The 88 sample and regression files give the same messages, streams, tags and points as in 0.4.0. Of 124 generated variants of a wide and a long file, three similar keys are now refused, and decomposed accents are merged.
The package has 3,870 lines instead of 3,855: the spellings, the single quotes, the check for rounded times and the two lists replaced what was deleted.

Of the 6,000 random tables with up to three possible keys, 5,321 give the same points or a refusal in both releases, and 679 are now refused. None gives other points, and none is newly accepted.

In three alternating runs on four cores, a wide file of 6 million values took 0.91 to 1.08 s of CPU time, against 0.99 to 1.09 s. A long file of 1.5 million rows and 5,000 keys took
2.60 to 2.70 s, against 2.32 to 2.58 s; it now compares the spelling of each key in each chunk.

## What no reader can decide

- **W10.** Two COMTRADE records without a rate, with samples at 0 and 4,800 s, and at 0 and 505.032704 s, have the same bytes if the writer reduces microseconds modulo 2^32. Both have the timestamps 0 and 505032704,
  the sample numbers 1 and 2, and no end time. The second is valid, and only the first one's writer violates the standard. PhasorDB's exports choose a resolution that cannot overflow.
- **W11.** A stream with the value 120 and the tag `scale=600`, and one with the same name and value and no tag, both download as `time,VA.magnitude` and one row with `120`. Any other program can write those bytes too.
  The file could carry the tags only in its column names, in a comment or in converted values, and each changes what the programs of users read. Refusing all such files would refuse every table without metadata.
  `export -o`, Parquet and Arrow carry the tags, and an import into a stream that has a calibration is refused.

An independent review agreed with both, and they are now [assumptions](../../docs/guarantees.md#assumptions). It added a third: `800` in a column `Status` is valid in both radixes.

## What a review with ordinary headers found

The random tables had few realistic names. So both releases imported about 400 small files with usual time headers, units and extra columns, in the forms of historians, loggers, InfluxDB and pandas.

| Finding | Change |
| --- | --- |
| `Time (STD)` and `Time (DT)` were UTC, and the 32-bit words `20000` or `10040` made a column decimal. 0.4.0 had refused such files | They are refused again |
| `Angle (rad.)` and `(rad, wrapped)` lost their unit, and so counted as degrees. `$/MWh`, `MWe`, `W/m^2` and others lost it too | Any angular text is a unit, and the list is longer |
| `Voltage (min)`, `P (SP)` and `I (A phase)` still gave units | They give none |
| 71 of 151 time headers were newly refused, most of them needlessly, as `Sensor Time` or `last_changed` | More words are listed, and `PMUTimestamp` is split after its acronym. 18 remain refused, as `Site Time` does |
| `Weekday`, `Tariff`, `Weather` or `Tap No` stopped a wide file | These names are attributes. They are still keys where rows would overwrite each other |
| For a file with `Index` and `ConvNum`, the advice on `--subsecond` named `Index` | A column that restarts each second comes first |

Integers under `Relay`, `Sensor`, `Meter` or `Signal` at distinct times remain refused: a logger that polls its devices in turn writes the same table.
Twenty Parquet and Arrow tables with text options on typed cells, and 173 variants of three files, showed no wrong value.
