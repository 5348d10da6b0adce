# The rolling upgrade from 0.1.0

## The problem

Stored fixtures showed that format version 1 opens. Nothing had run the two releases against each other.

## The check

`scripts/check-upgrade` starts four stores of the real 0.1.0 binary, with 0, 2, 1 and 2 mirrors and with certificates that have no role. That release's `bench`
offers 1,000 bookings/s, each on all four stores, and keeps ten branches in doubt on each. Two stores are upgraded as documented, one node before its mirror
and its certificate, and one store's mirrors before their node. The script then audits the rows itself, again from the mirrors alone, and again after converting a store to a group.
A second part kills the old coordinators with decisions undelivered, upgrades, and resolves their logs with the new binary.

| One run of 87 s, on a 32-core VM with a load average near 70 | |
|---|---|
| Restart of a store, without and with two mirrors | 0.1 s, 1.1 s |
| Bookings committed across the upgrade, audited exactly | 39,600 |
| Branches in doubt in the second part | 1,037: 13 committed, 984 rolled back, 40 kept in doubt on purpose |

CI does not run it, because it needs the git history and a second build.

## What it found

| Wrong order | Before | Now |
|---|---|---|
| An old coordinator on a decision log that the new one has used | **It opened the log.** Only the manifest has the version, and a start did not write it. That release does not know the new transactions' format ID | A start rewrites an older manifest before its first record |
| A new client on an old node (from the changelog) | A reverse scan returned ascending rows | The client's handshake refuses the node |
| A new mirror under an old node (from the code) | The mirror ran calls whose replies the node could not decode | The mirror refuses them with a gRPC status, which the old node prints |
| A new node with an old mirror (from the code) | Only a message about format versions | It says that both must run one release |

A mixed store could work if messages had their own version. That would save about a second for each store, and keep code only for old programs.

Two wrong guesses were in the script. The new `bench` replaces the old one's rows, so an audit after it said nothing about the upgrade; the audits now come first.
And a closed loop left only one branch to roll back at the crash, because its bookings move in step; an open loop and a paused node leave both kinds.

## Restarts by systemd

The unit does not restart after status 2 or 8. Two transient failures gave those: DNS was queried while the flags were parsed, and a mirror's undecodable reply
counted as corruption of the node's own log. A port or directory in use, a missing TLS file and an unmounted volume already gave 1.
An empty directory whose mirrors all answer, but have no complete copy, still gives 8.
