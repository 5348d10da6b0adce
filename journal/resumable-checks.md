# Checks that outlast a process: the scrub and backups

## Problem

- A scrub of 2 TB takes two days, and began at the first file after every start and every change of role. A store that is restarted daily never checked its later segments.
- Each run of a backup read all of it. On a store of 13 GB, a model measured 21.1 GB of reads for 428 MiB copied.

## Decision

Both keep the last checked file in `index/scrub`, and continue after it. Files are ordered by kind and number, so the position stays meaningful while the cleaner removes and adds files. The leader's scrub and the follower's share it.

The scrub saves it after each GiB, which is about once a minute. A smaller store never has the file.

| A backup's check of the files that it keeps | Verdict |
|---|---|
| None† | Nothing else reads a backup, so damage would stay until a restore needs the file |
| A random sample† | Needs no state, but gives no bound for any one file |
| A fixed number of bytes† | Too slow for 2 TB, or too much for 20 GB |
| **As many bytes as the run copies, at least 1 GiB, in rotation** | Chosen. The cost follows the change, and a small backup is still read whole. `--check-all` reads everything |

The position is saved only after the installation, so an interrupted run finds the same damage again. A run therefore reads twice what it copies: its own writes, and as much again. It also still reads one header of each segment.

## A second check

A model tester damaged 15 segments of a backup of 3.3 GiB, of one store and of a fleet. Three runs replaced 7, 4 and 4 of them, and `--check-all` replaced all at once. 4f113357 continued, verified and restored such a backup.

A node with 5,500 segments was killed after its scrub had saved a position. The next process reported a damaged segment after that position 44 s after its start, and had not reread one before it.
