# An operator cannot resume an application's import

Status: fixed
Scripts: owners/operator-cannot-resume-import

- **Found by:** a model tester, on real processes.
- **Symptom:** An operator repeated an application's interrupted import. It got `PERMISSION_DENIED`, with the advice to repeat the command.
- **Cause:** A resumed import keeps its series, and [nobody starts a branch in another owner's series](operator-branches-have-no-owner.md).
- **Fix:** An operator, or `decide_all`, may continue an import's series, which stays the application's. Its ID is random and is claimed before anyone can see it, so the claimant has started that import. Any other certificate is still refused, and the error says which ones can resume.
- **Test:** `operator_resumes_an_applications_import_and_another_application_cannot` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/claims.rs`.
