# A leader's SIGTERM during a short stall of a follower's disk stops the store until that leader returns

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, in one run on real processes. 0.3.0 served after 0.2 s.
- **Symptom:** The stall ends, and two members are healthy, but the voters are the stopped leader and the other follower.
- **Cause:** The leader demotes the stalled voter, because [its own return would otherwise wait for that disk](handover-beside-stalled-voter-stops-store.md). It knows neither how long the stall lasts nor when it returns.
- **Left to try:** Waiting for more of the shutdown's 5 s before the demotion.
- **Test:** None.
