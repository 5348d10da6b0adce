# A forked child rolls back its parent's prepared branch

Status: fixed
Scripts: clients/python-forked-child-rolls-back-branch

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** The child left the parent's `with` block by `sys.exit`, and sent a rollback.
- **Cause:** A branch did not know which process owned it.
- **Fix:** In another process, its calls fail and its cleanup sends nothing.
- **Test:** `clients/python/tests/test_interruptions.py`, `test_forked_child_leaves_its_parents_branches_alone`.
