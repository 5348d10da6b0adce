# Commands with `--endpoints` ignore `--store-id`

Status: fixed
Scripts: none

- **Found by:** a model tester, for `backup` and `export`. The other cases were found by reading the arguments of every command.
- **Symptom:** With another store's ID, `backup`, `export`, `branches` and `recover` exited with 0, although the help says "Refuse any store but this one". `transaction` and `top` share that code. `status --safe-to-stop --endpoints B` answered for `--endpoint`, whose default is the local node, and ignored `--waive-store`. `restore --plan` ignored `--backup-directory`. A later model tester found that `verify` ignored `--data-directory` beside `--backup-directory` or `--archive`.
- **Cause:** These flags have variables, which may be set for other commands, so they could not be declared as conflicts.
- **Fix:** Such a flag is refused with status 2 before any effect, if it is on the command line. `XALOG_STORE_ID` still belongs to `XALOG_ENDPOINT`, because every member's environment may have it for `serve`. On a real node, every command that takes `--endpoint` alone refused a wrong ID with status 8.
- **Cost:** A script that passes both flags now fails.
- **Test:** `a_flag_that_a_command_would_ignore_is_refused` in `crates/xalog/tests/end_to_end/store_identity.rs`.
