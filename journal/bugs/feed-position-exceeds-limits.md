# A position with branches in doubt could exceed a feed's limits

Status: fixed
Scripts: none

A model found these by reading. The tests of the last four failed before the fix.

| Fault | Fix | Test |
|---|---|---|
| A position of 4 MiB could list two million branches, about 40 MB for each subscription | At most the 200,000 that a store can have in doubt. They take about 4 MB, which no budget counts | `a_position_lists_no_more_branches_than_a_store_can_have_in_doubt` |
| A client that edited its position to list an undecided vote saw that vote's increments | A position that lists branches is signed | `an_edited_position_does_not_reveal_the_increments_of_an_undecided_branch` |
| A page loaded 256 listed prepare records of any size, while it held one of two read permits | A page ends once it has read 2 MiB to find earlier votes | `a_page_reads_a_bounded_size_of_earlier_votes` |
| So did the commits of one batch whose votes lay outside the feed's prefix | The same | The same, whose second case was not seen to fail by itself |
| While a feed awaited a decision, each page of loading reset its timeout, and a log that grew by more than a page for each page never let it start | A deadline, and each pass ends at the log's end of its start | `the_wait_for_a_decision_times_out_while_the_log_grows_by_more_than_a_page` |

## The signature

A member cannot check the list itself, because the evidence for a shown branch may be on another store. Waiting for each listed branch's decision, as for a one-sync branch, needs no key, but one stalled branch would then block the feed. So the position ends in 64 bits of an HMAC-SHA256 of its text. The key is the log's salt of 64 bits, which every member, backup and archive has, and no application. A position without branches is unchanged and costs nothing.

The same client can still alter the evidence that it relays between the stores of a fleet's snapshot, and so read undecided writes under its own prefixes. That was found by reading and not reproduced. Stores share no key with which to prevent it, so [the manual](../../docs/access-rules.md#what-rules-do-not-cover) lists it.
