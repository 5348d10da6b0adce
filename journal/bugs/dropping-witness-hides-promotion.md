# A node started alone on the word of a mirror that it was dropping

Status: fixed
Scripts: none

- **Found by:** Spin, when pending drops were added to `membership.pml`. The simulation confirmed the start; it was not tried on real processes.
- **Symptom:** the drop of one mirror is pending. The other is promoted, an empty one takes its address, and the old node restarts. It let the operator drop the empty mirror without `--accept-split-brain-risk`, and served alone. Until the first mirror learned of its removal, the promoted node could start with it, and both acknowledged writes.
- **Cause:** [a dropping mirror may be the witness](restart-after-promotion-needs-operator.md) that no successor has started. But the node never asks it again, so it shows no later successor. Only a remaining member does that.
- **Fix:** it is a witness only if another member answers with its ID (`REMAINING_MEMBER`). Otherwise the start needs the accepted risk.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_witness.rs`, `a_dropping_mirror_is_no_witness_without_a_remaining_member`.
