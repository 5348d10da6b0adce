# Import formats

## The problem

`import` read only JSON Lines in UTF-8 with string values. It refused what `psql --csv`, `json_agg`, spreadsheets and PowerShell write, and the output of `xalog scan --counter --json`.

## Decisions

- `encoding_rs_io` decodes, and `csv` and `serde_json` parse. Serde streams an array only through a visitor, so the reader now pushes rows.
- An import resumes by row count. A byte offset cannot restart a decoder or the inside of an array. A resumed import therefore parses the file twice, where it hashed it twice before.
- A number needs `--value-type`, which applies to every `value` of the file. Inferring it for each row would store `1200` as a counter and `1,200` as text, without a word.
  In CSV, only a whole number or a `bytea` counts as ambiguous. JSON numbers are kept as raw text, so `1.10` and 21 digits survive.
- The delimiter is the one with which the header names a key and a value, so there is no statistical guess.
- `csv` accepts a quote that is never closed, and would store the rest of the file as one value. An appended marker record detects that. A row is limited to 128 MiB of input.
- `encoding_rs_io` replaces malformed input with U+FFFD, so that character is refused in a file that is not UTF-8.
- `csv` does not report whether an empty field was quoted, so `NULL` becomes an empty value.

## Variants

Five small files in three formats were rewritten in 142 ways, as people and spreadsheets save them, and PostgreSQL's real output was imported too.
Every variant of encoding, line ends, delimiter and title rows gave the same rows. A padded header was refused and is now accepted. These are refused with their cause:
an extra column without `--value-column`, a space after each delimiter, and counters with separators, points or exponents. One gives another result silently:
a spreadsheet's row `Total` is imported, because that is a valid key.

PEM files and endpoint lists gave the same result in every variant but the empty file. Workloads did in 18 of 25; the others are invalid TOML or lack a valid field, and are refused.

## Time

Rows have a 24-byte key and a 400-byte value. These are three alternating runs, each on a new store, of builds without LTO. The machine was a 32-core AMD EPYC VM with
a load average of 72, so the elapsed times only rank the formats. Its sync latency was not measured. The command's peak memory was 41 to 62 MiB for the large files.

| Input | 10 rows, ms | 1,000,000 rows, s | The command's user CPU for those, s |
|---|---|---|---|
| JSON Lines, before | 185, 62, 72 | 4.4, 5.2, 3.6 | 2.7, 2.9, 2.8 |
| JSON Lines | 130, 58, 59 | 4.7, 6.3, 4.7 | 3.2, 3.0, 3.1 |
| CSV | 164, 70, 50 | 7.0, 4.8, 6.1 | 3.2, 3.2, 3.3 |
| CSV in UTF-16 | 95, 84, 41 | 7.4, 4.3, 6.6 | 3.7, 3.5, 3.5 |
| JSON array | 103, 61, 36 | 11.8, 9.9, 11.1 | 8.2, 9.2, 7.4 |

JSON Lines costs about a tenth more CPU than before. The search for U+FFFD was a wrong guess at the cause: skipping it for ASCII left the gap
(2.9, 2.8 and 2.7 s against 1.2, 2.5 and 2.5). An array is slower because Serde reads a stream byte by byte.

On the idle VM, with syncs of 0.44 ms, an earlier build imported 459,000 to 473,000 rows/s and exported 803,000 to 818,000.

## Blocks of lines, and overwrites

A model tester imported 90 files of JSON Lines whose line ends lay around the first boundary of 2 MiB, with three kinds of line end and three encodings. Every row and the line numbers of 45 errors were right.

It also imported 600,000 scattered keys at a time into a store of 32 million small rows, on a node with `--threads 2` and eight cores, without LTO. New and existing keys alternated three times.

| | New keys, rows/s | Existing keys, rows/s | For each existing key |
|---|---|---|---|
| ext4, in the page cache | 222,000, 218,000, 235,000 | 95,000, 96,000, 103,000 | 18 to 20 µs of CPU time, 0.01 context switches |
| tmpfs | 234,000, 279,000, 270,000 | 42,000, 42,000, 35,000 | 78 to 99 µs, 2.3 to 2.7 context switches |

A filter answers for a new key, whereas an overwrite reads an index block. tmpfs refuses `RWF_NOWAIT`, so each such read moves to a thread. That part does not occur on a disk, and tmpfs is not supported, so nothing was changed. On ext4 the two request threads were nearly saturated.
