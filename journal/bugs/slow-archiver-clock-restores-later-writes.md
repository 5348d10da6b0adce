# A second archiver's slow clock puts later writes into a restore

Status: fixed
Scripts: tools/slow-archiver-clock-restores-later-writes

- **Found by:** a model tester, on real processes.
- **Symptom:** One of two archivers had a clock that was 20 s slow. A restore to 10 s before a bad write had that write.
- **Cause:** Each of its rounds counted as a step back, and the search takes the later occasion of a time, which was always the slow clock's.
- **Fix:** An archiver writes no round while another's are over 15 s ahead of its clock. Neither knows which clock is right, and the slower one yields because the faster one's times restore no later write. A plan also warns of any time that an archive shows twice. Taking the earlier occasion lost: after a clock was corrected, that is the wrong one.
- **Cost:** An archiver that starts behind the archive's last time waits 15 s.
- **Test:** `an_archiver_with_a_slow_clock_yields_to_another` in `replication/archive/ownership.rs`, and `only_a_time_that_the_clock_has_shown_twice_has_an_earlier_occasion` in `xalog-archive`.
