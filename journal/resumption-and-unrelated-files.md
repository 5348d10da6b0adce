# Resumed transfers, and files that a command does not own

The new tests in `crates/xalog/tests/end_to_end/transfer.rs` and `unrelated_files.rs` fail on the released build.

## Which file an import resumes

Length and modification time identified the input. Generated files with fixed-width rows, unpacked from one archive, agree in both, and the import then
skipped rows and reported them as stored. Adding the path or inode would miss a rewrite in place and refuse a moved file. A hash of the imported prefix
would miss rows that were written beyond the saved position. So the progress holds the XXH3-128 of the whole file. The two existing passes compute it as
they read, which also detects a change between them. A resumed import now reads the whole file twice, as a new one does.

## Who may mark a store stale

A point that a store lacks proves that two histories exist, but not which is right. A transaction manager must stop the store, because it would otherwise
presume abort there. A trial export from a restored copy proves nothing about the original, yet stopped it for good.

| Option | Result |
|---|---|
| Resume only in the same incarnation | A restart of the node would discard hours of work |
| Compare the points in the command | A copy and its original use the same incarnation counters, so only the store can tell |
| Check once, before resuming | A running command that reconnects to the original at the same address still marks it, as `scan` could |
| **`skip_stale_mark` in every handshake of the commands for one node** | Chosen |

`resolve` and the coordinator still mark the store: their points cover acknowledged votes.

## Unrelated files

| Command | Did | Now |
|---|---|---|
| `backup`, `restore` | Accepted any directory without a log | Need an empty one, apart from `lost+found` |
| Every snapshot | Deleted `*.partial`, `*.staged` and `*.table` | Deletes only names that xalog generates |
| `init`, `mirror`, `serve --mirror` | Took over `reserve`, `index/checkpoint` and tables | Refuse them. The last two accept them beside a valid checkpoint, so that a replica whose log volume was replaced still recovers |
| `init`, a coordinator | Overwrote any `log/manifest` | Refuse one that is not xalog's |
| `chaos --directory` | Overwrote `history`, and damaged existing stores | Needs an empty directory |
| `export` | Truncated any `FILE.partial`, and replaced a `FILE` that appeared meanwhile | Refuses both |
| `import --progress-file rows.progress` | Replaced `rows.tmp`, even if that was the input | Uses a random temporary name |

`init` still accepts other files, such as certificates, beside the store: it never touches them.
