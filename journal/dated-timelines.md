# A clock may add a refusal between two restores

## Problem

[Timelines](timelines.md) do not order two restores of one backup. Counting starts stopped only an abandoned single node that had restarted. One that [kept running](bugs/running-abandoned-restore-serves.md), one that had [met the current restore's client before its restart](bugs/abandoned-restore-lists-current-one.md), and [a group](bugs/abandoned-group-restore-serves.md) served old rows. The fleet check could not tell [a store from before a restore](bugs/omitted-added-store-passes-fleet-check.md) from a later one either.

Each pair of runs differs only in the order of two events on machines that exchange no message. Only a third party or a clock can order those.

## Options

| Option | Verdict |
|---|---|
| `restore` counts its runs in the backup | Not built. Each machine may have its own copy, a backup may be read-only, and a repeated restore often uses another backup |
| A flag that names the replaced timeline | Not built. The operator who needs it has lost that node |
| A time in `HistoryPoint` | Not built. The coordinator's log and the Rust clients of 0.3.0 would drop it |
| The times alone decide | Not built. It would end [a needless mark](bugs/late-old-client-stops-restarted-restore.md), but one slow clock would let a restarted abandoned node serve again |
| **A time in the timeline's ID, which only adds refusals** | Chosen |

## Rule

A store also marks itself stale for a sibling that is dated after its own timeline, and not in the future. A single node on an undated timeline uses the start of its process. At first every single node did, so that a directory that was restored earlier and started later would serve, but [an abandoned one then served too](bugs/late-started-abandoned-restore-serves.md). A date in the future shows that the clocks differ, and the sibling is then listed as abandoned, so its client marks nothing later, [also after a failover](bugs/failover-forgets-refused-sibling.md).

The model in `timelines/ancestry.rs` checks this with clocks that are up to a day apart.

## Cost

- An ID has 18 random bits instead of 62, beside 16 ms of resolution and one byte of the store's ID. Two restores of one store in the same 16 ms collide once in 262,144.
- A client of a later copy that was restored without `--rehearsal`, from a backup before a store's own restore, now [stops that store](bugs/rejected-restore-stops-current-group.md). The remedy refills a group's followers.
- If the abandoned restore's clock was ahead by more than the time between the restores, and its first client arrives after that time has passed, the current restore is marked once.
- [A wrong clock](bugs/wrong-clock-hides-later-restore.md) can still hide the later restore.
