# A position with branches in doubt can make a feed use more than its share

Status: open, in part
Scripts: none

- **Found by:** a model, by reading. None of these was reproduced.
- **Fixed:** A position of 4 MiB could list two million branches, which took about 40 MB for each subscription. One that lists more than the 200,000 that a store can have in doubt is now refused. Such a list takes about 4 MB, which no budget counts.
- **Open:** A page loads 256 of the listed prepare records, each with its batch, without a limit of bytes. Two positions that list large votes can hold both read permits, and so delay every feed of that member.
- **Open:** While a feed awaits a decision, each page of loading resets its timeout. On a busy store the consumer may get empty pages instead of `LOCK_CONFLICT`.
- **Open:** A client that edits its position to list an undecided vote sees that vote's increments in the counters that it may read.
- **Test:** `a_position_lists_no_more_branches_than_a_store_can_have_in_doubt`.
