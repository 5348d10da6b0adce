# Bookings stalled for up to 800 ms during the first exports on a busy disk

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Bookings stalled for 100 to 800 ms during the first exports, in three of four runs on a busy disk. [journal/log-order-scans.md](../../journal/log-order-scans.md).

No expected-failure test can exist yet, because the only known symptom is a latency on a disk that others saturate, with no cause to inject and no refusal to count.
