# Following the manual

Groups, roles, the Spring starter and fleet backups each had tests, but had never run together. The guide's code blocks were extracted and run unchanged. Three such JVMs then booked on two groups over TLS, with the manual's certificates, on one machine.

| Under that load | Result |
|---|---|
| A killed leader, a replaced member, a transfer to it, four fleet backups, and killed JVMs | No booking failed; 2,126 reported, sold and billed |
| A restore of a cut with two commits and one rollback in doubt, into new groups | 1,697 sold and billed |
| With the production build and one JVM: a rolling restart, an emptied disk, `admit-member`, and the loss of two members | 2,774 sold and billed |

It found no wrong answer, and these faults:

| Fault | Cause | Fix |
|---|---|---|
| A JVM that ran for under 2 s left logged commits locked, however often it restarted | Spring closed the clients between the passes of Narayana's first scan. The tests kept the restarted JVM alive | Closing waits for that scan. Waiting at startup would delay every start by 2 s |
| `status` reported a group as not serving | Its leader had replaced one of the listed members | It follows the followers' hint |
| `status` exited with 0 for a stopped group | The leader stays in office while a `joining` follower answers its heartbeats | It needs an admitted follower |
| A transfer just after a replacement elected the old leader, once in 11 runs | That one counted only the candidates whose pre-votes had arrived | Members wait for the chosen successor, and the command tries twice |
| `verify` said that a fleet backup "holds no store" | It knew only single stores | It checks each store of the cut |
