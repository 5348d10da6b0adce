# Owners of branches, and whose evidence counts

## The problem

[Access rules](access-rules.md) kept an application from using another's branch directly. Model testers then showed four ways to split a booking without that: [vote in its place](bugs/unclaimed-series-accepts-foreign-vote.md), [give a resolver another list of participants](bugs/resolver-obeys-foreign-context.md), [evict its claim](bugs/evicted-claim-splits-booking.md), or pick [an operator's booking](bugs/operator-branches-have-no-owner.md). In each, an equal XID or a missing owner was taken for proof.

## The design

1. **Every vote under rules logs its owner,** and every series with a branch or an outcome keeps its claim, which is the owner of its outcomes.
2. **An owner is a subject with labels:** its application's name, a checksum of that application's `write` list, and checksums of its subjects. The subject survives a rename, the name a revocation, and the checksum both at once. Labels are extra attributes of the subject, so no encoding changes. They wait for format 5, because 0.3.0 would not recognize a revoked subject that has them.
3. **A request that acts on evidence names the vote that it came from,** as `expected_vote`. The node compares owner and context under the branch's lock.
4. **A mismatch is no answer.** The models and `one-sync-cases.txt` already have that case, so the commit protocol has no new step, and the simulation, which has no rules, is unchanged.
5. **An XID does not identify a transaction.** A coordinator's recovery [resolves each distinct vote](bugs/foreign-participants-release-commit.md) by itself, and [logs no decision](bugs/logged-foreign-commit-splits-booking.md) that it took from one.
6. **Names and prefixes are local.** Between stores, [only subjects count](application-identity.md), and a claim keeps its [former claimants](bugs/renamed-application-leaves-commit-in-doubt.md).
7. **Snapshots and plans compare owners too.** Outside a series, an outcome has an [owner number](bugs/foreign-xids-outside-a-series.md).

| Option | Result |
|---|---|
| The owner in the vote's context | Every client would have to know its subject, 0.3.0 could not parse the context, and a forger copies it |
| Resolvers compare the owners in the answers | Only a node knows which subjects form an application, and a rollback could race with the real vote |
| The application's name alone | Names may change, and differ between stores |
| `Recover` hides other applications' XIDs | Lock conflicts name them too, and recovery takes an omitted branch for a finished one |
| A foreign vote counts as missing | Written first, and dropped before it ran; see below |

## Why a foreign vote is not a missing vote

I first had the node answer "rolled back" for a foreign vote, if the labels proved that the applications had differed at both votes. But each client of a Java fleet has its own certificate, and files can be replaced while a process runs. One process can thus vote as two applications and acknowledge the commit. The stores then hold exactly what a forgery leaves. A commit splits the forged booking, and a rollback loses the honest one, so only waiting is right for both. The client's name would tell them apart, but a forger chooses its own.

## What has no owner

A vote from before the rules, a revoked subject without labels, and a node without rules match every owner, so their bookings finish as before. A vote that 0.3.0 has logged in a series has the owner of its claim when it is asked about, and names none when it is listed. The claim [keeps its position](bugs/upgraded-vote-loses-owner.md) through handovers.
