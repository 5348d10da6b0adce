# Describing a large store without opening its segments

## Problem

A file set gives each segment a version, which comes from its first header. Each process cached the headers in memory, so every restart read them all again, and so did every new leader. At 2 TB a model measured 312,000 device reads and 95 s until a slightly lagging follower counted after a cold start. The leader read its 41,500 headers one after another, and then the follower did. An installation that replaces the log also opened every segment for its length, and then dropped the cache.

## Options

| Option | Verdict |
|---|---|
| Read the headers in parallel† | Still 100,000 reads on each member at every failover, just when its cache is cold |
| Record each segment's incarnation in the manifest† | Needs a new format, and does not cover the segments of an upgraded store |
| Omit old segments from a catch-up's file set, and prove them by the newest† | Changes the protocol, the installation and the discard of a copy, which all assume a complete list |
| Save the cache, and delete the file before a segment is replaced† | An earlier release would replace segments without deleting it |
| **Save the cache, and prove it when it is read** | Chosen. No new format, no message and no invalidation |

## The proof

Names are reused after a crash or a failover, so a saved header may describe another file of its name. The reader takes the highest saved head segment and the highest saved sealed one that the manifest still lists, and reads their headers.

- One incarnation writes one log. If a head segment starts with a batch of the same incarnation, the logs before it are equal.
- A manifest that lists a sealed segment descends from a manifest of its writer. Later incarnations allocate higher numbers, so each lower name means the same file in both.

A mismatch discards the saved headers of that kind. Those two segments are [not proven themselves](bugs/saved-header-has-outdated-length.md), so they are always opened. One listing of the directory finds deleted files.

## Costs

- The file has about 14 bytes for each segment, and is rewritten after 256 new ones, which is 16 GiB of log. A store with fewer segments has none.
- In a larger store, an old segment that is truncated or [replaced](bugs/replaced-segment-is-kept.md) while the member is stopped is found by the scrub or a read, and no longer by the first file set. A backup's directory has no scrub, so it saves no headers.
- The first start after an upgrade or a full copy still reads every header once.

## Result

In the simulation, the operations of a start, a failover and a follower's return no longer grow between 300 and 900 segments. Before, each member opened and read each segment.

## A second reader

A model tester checked the proof, and ran groups of three on real processes, with 650 to 1,350 segments and two segment sizes. It found the two bugs that are linked above.

| Check | Result |
|---|---|
| 31 events under load: leaders killed while they clean, a reverted `log/`, the header file of another member or time, switches between 4f113357 and this release, backups by either | Each member served every row as the leader, and `verify` passed. The 1,638 sealed segments that all three had were equal |
| Two old segments truncated on a stopped follower | Its scrub had both replaced 33 s after the start |
| The same member leads at once, and fills an empty one | It repaired both from the third member during the copy |
