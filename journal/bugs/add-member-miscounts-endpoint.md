# `add-member` says that most addresses are no members if one of two is not

Status: fixed
Scripts: none

- **Found by:** a model tester.
- **Symptom:** `add-member NEW --endpoint SOLE+NEW` exited with 6, and blamed "most addresses" without saying which to remove.
- **Cause:** [The rule](membership-commands-change-another-store.md) needs more than half of the addresses, so it also refuses exactly half.
- **Fix:** The message says "at least half", and to omit a member that is yet to be added. The status stays 6, because nothing was sent.
- **Test:** `an_addition_explains_an_endpoint_that_lists_the_new_member_beside_a_single_node` in `replication/membership.rs`.
