# Slow feed consumers of a large commit block a fast one

Status: fixed
Scripts: none

- **Found by:** a model tester, as a regression of [the fix for slow consumers](slow-consumers-disconnect-each-other.md). No release has it.
- **Symptom:** Four consumers read a commit of 56 MiB at 200 KB/s each. A fifth on a fast link had not got it after 90 s, against 1 s before that fix.
- **Cause:** Only a stalled consumer lost its page, and the node now saw the progress of slow ones. They kept the whole budget until they had finished.
- **Fix:** A consumer that needs over 5 s for 2 MiB loses its page to a waiting one, the newest page first. The oldest pages, up to half of the budget, are lost only after 160 s without a chunk, so slow consumers still finish in turn. That replaces the doubling timeout.
- **Option that lost, not built:** Evicting the newest slow page without a protected half. A new page counts as fast for 5 s, so each evicted consumer would return and evict an older one.
- **Result:** On real processes, the fast consumer had the commit after 0.9 s beside four slow ones, and after 1.1 s beside five. Two of those five had it after 302 s and all after 598 s, which is the time of two turns, with 78 disconnections.
- **Cost:** While more slow consumers wait than the budget holds, those in its unprotected half disconnect each other, and only the others progress.
- **Tests:** `slow_consumers_yield_the_newest_page_to_another` and `the_oldest_pages_are_evicted_only_after_the_stall_timeout` in `xalog-server`.
