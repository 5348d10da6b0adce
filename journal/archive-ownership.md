# One fleet and one history for each archive

## Problem

Model testers showed four ways in which an archiver took whatever answered for the fleet: [another fleet](bugs/other-fleets-archiver-prunes-archive.md), [a restored copy](bugs/archiver-of-copy-takes-over-latest.md), [a partly restored fleet](bugs/partly-restored-fleet-is-archived.md) and [an old disk](bugs/archiver-accepts-reverted-disk.md). Each started a new chain, and `latest` followed it.

## Decision

A store proves itself by having the archived position, which `ReadBatches` checks even after its history has expired. One such store permits rounds, and all of them permit pruning and new stores. Pruning needs no written round, so a full archive does not prevent it.

The hard case is a new timeline, because a test copy and the replacement after a lost site have the same store IDs, ancestry and fleet check. Only the chosen rule was built.

| Option | Verdict |
|---|---|
| Follow any descendant | A copy is one |
| Follow once no other archiver has written for 15 s | A copy takes over whenever production's archiver is down |
| Always require a flag | Every restore by the runbook would stop the archive |
| **Follow at the archived address, and require a flag elsewhere** | Chosen. Equal host names in a test network defeat the address, so a process that has not seen the old timeline also waits for a live archiver |

The flag names the last complete round. One value then serves 40 stores, a value that is left in a configuration is inert, and none matches beside a live archiver. A list of timeline IDs has none of these properties.

Timelines do not show whether a sibling is new or abandoned, so each round lists those that the archive has left.

## Format

That list, and a flag for the fleet check, follow the round's other fields in its object. `postcard` ignores trailing bytes, so the tools of 0.3.0 read these rounds. An archiver of 0.3.0 drops both, and checks nothing.

## What no archiver can tell

A clone of a store's disk has the archived position until either side writes. An archiver at another address [asks the archived one](bugs/idle-clone-is-archived.md). If that does not answer, it [needs a flag](bugs/clone-of-unreachable-store-is-archived.md). At the same address, whichever is archived first counts. [That bug is open](bugs/written-clone-is-archived.md).
