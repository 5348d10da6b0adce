# Proving a single voter's last sync outside its segment

## Problem

A crash, followed by damage that zeroes the last batches and their copies, left exactly the files of an earlier crash. The manifest's position is up to 500 ms old, so `serve`, `verify` and `salvage` reported nothing. [A check](known-losses-check.md) found that in 3 of 3,153 damaged stores.

## What any fix needs

Take two runs. In one, the power fails before the last batch's sync returns, and none of its blocks reaches the disk. In the other, it fails after the reply, and damage zeroes that batch. The first must start, and the second must not. So a write that starts after the batch's sync must be durable before the reply. That is a second sync, in series.

## Options

| Option | Syncs before a reply | What stays undetected |
|---|---|---|
| The manifest every 500 ms | 1 | 500 ms of commits |
| An unsynced write to another file, not built | 1 | After a power loss, the same |
| The previous batch's position, synced together with each batch, not built | 2, in parallel | After a power loss, the last batch |
| The manifest after each batch, not built | 3, with a rename | Nothing |
| **A position in a file of its own, overwritten in place** | 2 | Only damage to that file too |

## Design

`log/synced` has two blocks, which alternate, so a torn write spares the previous position. A position is written only after its batch's sync, so it is true after every crash, and no ordinary crash is refused. A start first restores the last batch from its copy, as before. If the log still ends before the position, that is corruption.

- A start that has adopted a batch without a reply records that too, since it serves those records. A store that has never had followers records every start, so that [an unreadable block after the last position](bugs/bad-sector-needs-operator.md) provably hides nothing.
- A missing, damaged or unreadable file proves nothing, and prevents no start.
- A file set that replaces the log deletes the file.
- 0.3.0 neither reads nor deletes the file, so it is written in format 4 too. That release can replace the log beneath it, so a position counts only while the log has no later incarnation.
- If a full volume has no room for the file, the manifest records each batch.

## Cost

A log without followers takes two syncs for each batch with records, one after the other, and writes 4 KiB more. That is a single node, a sole voter, and the Rust coordinator's decision log. Where the sync dominates, their latency about doubles. A group with two or more voters pays nothing. [The measurement](correctness-costs.md#the-second-sync-of-a-single-node) has 81% more latency, and 21% less throughput at saturation.
