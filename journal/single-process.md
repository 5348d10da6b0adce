# One process for each member ID

## The problem

A copy of a directory has its ID, and every quorum counts IDs. So [two admitted processes of one ID](bugs/copied-directory-wins-election.md) let two sides of a partition each have a majority.

## The rules

1. A request is evidence only if its process has answered at the member's address. Any other gets no vote, deposes no leader and is not offered an admission. It may still carry a membership, an admission or a leader's call, so that a link that works in one direction is enough to follow.
2. A heartbeat with the receiver's own ID is ignored. From an address of `--peer`, it keeps a sole voter from campaigning.
3. An address can move, and members can disagree about where it leads. So heartbeats carry a **claim** for each ID, which names one process. The greatest wins, by epoch counter and then by count. A process that learns of a claim for another loses its admission, and ends its campaign or leadership.
4. A leader claims a process before it asks for witnesses. A voter claims an unadmitted candidate. The winner of an election claims its voters, and each follower that it meets later.

Rule 1 has two exceptions for votes: [a claimed process in format 5](bugs/one-way-cut-blocks-vote.md), and [an address that no certificate covers](bugs/grown-group-stops-at-restart.md).

A quorum with the replaced process includes a witness or a voter of its replacement, and `VOTE_CONFIRMATION` passes that member's claim on before the vote counts.

## Options that lost

| Option | Why not |
|---|---|
| Only rule 1 | After an address has moved, one member may still reach the previous process there |
| The process ID in the stored membership | It needs format 5, so no protection until `finalize-upgrade`, and a write on a quorum for each restart |
| A list of replaced processes | A leader that has restarted does not know the previous one |
| The replaced process exits | A name that flaps between two machines would kill the member |

## The model

`model/copies.pml` has three voters and two processes of one ID, with any restarts. It passes in 568,373 states, and refutes five mutations. It was written after the first version of the code, and found two faults in it:

- An admitted candidate learned of its replacement during its campaign, and won with all votes, although no voter had claimed it. It now ends the campaign.
- Both witnesses restarted and forgot the claim. The winner now claims every voter, admitted or not.

It does not cover four or five voters, where an election after such restarts may lack that ID, and the leader makes the claim at its first contact.

## Compatibility

Claims are in memory and in a new field of the heartbeat, so no format changes. A member of 0.3.0 ignores them, and is exposed to a copy as before. A process that a leader of 0.3.0 admits makes its own claim.
