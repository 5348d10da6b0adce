# Seen in simulation: waking the space monitor caused refusals

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Waking the space monitor caused refusals of values in two simulation tests. The change was dropped, and the cause was not examined. [journal/bugs/new-mirror-with-room-is-noticed-late.md](../../journal/bugs/new-mirror-with-room-is-noticed-late.md).
