# Under `--outcome-retention`, an import of 0.3.0 cannot be resumed if one of its connections has committed nothing

Status: open
Rank: 4
Scripts: proofs/upgraded-import-refuses-to-resume

- **Found by:** a model tester, on real processes. It is a regression of the rule that no age comes from one wall clock.
- **Symptom:** the resumed import exits with 4 and writes nothing, although no outcome has expired. The changelog has the upgrade step that avoids it.
- **Cause:** a missing outcome proves a rollback only beside a witness: an earlier outcome that the store still has. Release 0.3.0 created none before a connection's first batch.
- **Fixed part:** a connection's last commit is now a witness even if the progress file does not list it. `an_unsaved_commit_is_the_witness_of_an_import_of_the_previous_release` tests that. The script passes if every connection has committed before the kill.
- **Considered, and not built:** another connection's commit is no witness, because it may follow the missing one by any time. The importer's clock alone overwrites later updates after a step.
- **Proof, for the records of today:** in one run the connection's first batch never arrived. In the other it committed and has expired, and the importer's clock has stepped back by that time. The progress file and the node's responses are equal, and only the first run may write the batch again.
- **Second reader:** A model has checked the proof. The saved history point is no witness either, because 0.3.0 recorded no uptime for any sequence number. Reading the batch's rows proves nothing, because later writes may have restored the old ones.
- **Not tried:** A node could report that it has never expired an outcome. That helps only a store that is younger than half of its retention, as the test's is, and needs a new field in a response.
- **Test:** `an_import_of_the_previous_release_resumes_if_a_connection_has_committed_nothing` in `crates/xalog/tests/end_to_end/transfer/resumption.rs` is expected to fail.
