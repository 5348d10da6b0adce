# Access rules

## The problem

[Roles](roles.md) separate operators and peers from applications, but not applications from each other. Billing's certificate could overwrite and export
inventory's rows, commit its branches and release its outcomes, and nothing logged that. Stores, backups and exports were created with the caller's umask,
usually world-readable. [docs/access-rules.md](../docs/access-rules.md) describes the result. Keys were the easy part; the decision was who may use an XID.

## Who may decide a branch

[Owners of branches](branch-owners.md) has since replaced the eviction and the takeover of claims below.

The answer must survive a failover, let another JVM of the application finish a dead one's bookings, and leave no branch locked after a revocation.

| Option | Result |
|---|---|
| Anyone with a certificate, as before | Another application can split a booking |
| Whoever could take the branch's locks | Needs no new record, and is **the fallback**. Alone it has three holes, below |
| The owner in each prepare record | A subject in every vote, and still nothing for outcomes or unused XIDs. [Added later](bugs/revoked-jta-branch-stays-locked.md) for XIDs outside a series |
| A tag of the application in each XID | Stateless, but a client needs it before its first request, and existing coordinators' IDs have none |
| Claims in memory | Lost at a failover, which is when siblings are in doubt |
| A logged claim for each series of XIDs | **Chosen.** One row for each JVM-hour, coordinator or import, on each store that it uses |

The holes of locks alone were found by reasoning, not by a run:

1. A branch that only reads shared rows could be committed or rolled back by any reader of them, and a resolver applies that to its siblings.
2. An outcome has no keys. Releasing a commit on one store makes a resolver roll back the sibling that is still in doubt.
3. Sequence numbers are predictable, so another application could vote under the owner's next XID, and a resolver would count that vote.

Details of claims, each of which replaced a simpler first idea:

- **A claim names a subject, not an application.** With names, splitting one application into two would lock a coordinator out of its own ID for good.
- **It covers only later votes.** Otherwise starting one branch in an old series would gain the votes from before the rules.
- **A revoked subject's series can be taken over,** or a coordinator could never change its certificate's subject.
- **A revoked subject keeps its decisions.** Both outcomes were open to it when it voted, and refusing them would only leave locks.
- **The oldest of 10,000 is deleted.** Following the watermark would need a second rule for coordinators. 500 JVMs keep theirs for 20 hours; older votes go by their locks.
- `decide_all` is a flag. A list of prefixes was dropped, because a resolver must also roll back an absent branch, which has no keys.

Claims add no step to the commit protocol: a refusal without a state is "no answer", which the models and `one-sync-cases.txt` already have. They are not in the simulation.

## What the clients got wrong

- Java took any `PERMISSION_DENIED` as proof that a branch never votes. That held for roles, but rules can change between two copies of a request. A refused `Execute`
  now fails its branch durably, like any failed operation, and only that state counts. A stateless refusal would instead have turned every refused booking into an unknown outcome.
- Resolver groups are computed from the stores, so two applications shared one, and each could take the listings that only the other can finish. The node now mixes the
  application's name into the group.
- The Rust coordinator, the resolvers and both recoveries already treated the error as no answer. `xalog resolve` now also reports it as the reason.

## What is not hidden

`Recover` lists everything or is refused. Omitting a branch would let a coordinator release its siblings' outcomes, and so would omitting only the context, without which it does
not adopt the branch. Scans and feeds are refused, not filtered, so that an export is never silently partial.

## The file

TOML was already a dependency, and reports spans. A subject is an inline table, so there is no parser for distinguished names, whose commas and order differ between tools. The first match counts;
a union would make everyone who shares a broad rule one application. `"billing/*"` is refused, because as a literal it would silently match nothing.

Of 24 generated variants of a sample, 16 gave the same result, 3 differed only in the application's name, and 5 were refused with their line and cause: lone CRs, a Markdown fence,
a no-break space, a missing `name` and an empty file. A file cut between two lines is valid TOML, hence the two equal reads.

## Cost

One node with 2 request threads and mutual TLS, `workloads/single-node.toml` with 100,000 keys at 20,000 branches/s, a release build without LTO, on six cores of a busy, shared AMD EPYC VM.
The file had 100 applications, and the caller 100 prefixes. These are alternating windows of 6 s, which rank and no more; every audit passed.

| Node CPU time for each branch | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without rules | 38.2 µs | 40.6 µs | 40.9 µs |
| With rules | 40.0 µs | 40.3 µs | 40.8 µs |

The difference is within the noise. A separate profile of 55,000 samples puts the checks at 1.2% of the node's time, and the added `memcmp` at 0.6%. Without rules they are 0.06%.

## Checks

Ten planted faults were each caught by the end-to-end tests, among them claims lost at a restart, no check at the vote, and no check of an open feed.
`xalog bench` could not serve as the load for revocations, because it stops at the first error that is not retryable, so a test drives a coordinator. That test first failed in 2 of 200 runs:
it took a commit that was delivered after the restart as proof of the next reload. It now waits for the checksum.
