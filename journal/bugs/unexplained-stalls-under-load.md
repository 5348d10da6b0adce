# Several stalls under load are unexplained

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Unexplained stalls under load: a commit gap of 955 ms without an election; a JTA run that stalled and fell behind; over 1% of bookings failing in a second without a fault; a p99 of 3 s for bookings without a hot row on 40 groups; a backlog at the start of paced cleaning. [journal/failover-on-machines.md](../../journal/failover-on-machines.md), [journal/java-transport.md](../../journal/java-transport.md), [journal/burst-recovery.md](../../journal/burst-recovery.md), [journal/fleet-under-narayana.md](../../journal/fleet-under-narayana.md), [journal/hot-path.md](../../journal/hot-path.md).

No expected-failure test can exist yet, because each stall was measured in real time on loaded machines, and none has a known trigger that a test could inject in simulated time.
