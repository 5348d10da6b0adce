# A `cp -al` copy changed the original if `log/` or `index/` was a link

Status: fixed
Scripts: contracts/copy-shares-linked-directory

- **Found by:** a model tester, on real processes.
- **Symptom:** A row that was deleted in the copy was gone from the original too. With a linked `index/`, the original
  refused to start.
- **Cause:** `cp -a` copies a link and not its target, and nothing tied the target to one data directory.
- **Fix:** `serve`, `mirror`, `promote` and `accept-data-loss` record the data directory in an extended attribute of the
  target. They refuse a link whose recorded owner is another directory that still links to it, so moving a store needs
  no step. A file in the target lost as an option, because `init` and `backup` require empty directories. Limits: the
  first start of this release decides the owner, and a file system without extended attributes gets only a warning.
- **Test:** `xalog/tests/scenarios/linked_directories.rs`.
