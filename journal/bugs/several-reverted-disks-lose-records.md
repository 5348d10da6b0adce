# A group loses a record if every disk that has it is reverted at once

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** Every disk that has a record is reverted at once, as when a zone's volumes are. The group serves without it, and only a client's history point shows that. The disks of demoted and removed members count too.
- **Proof:** In one run, every member is killed at time t, and restarts. In the other, one is cut off at t, two commit, and all restart on their disks of t. [All disks are equal](k10-two-copies-lose-a-record.md#what-remains), and the first run is a power loss of the site, after which the group must serve.
- **Test:** The expected failure `group_serves_no_state_without_a_record_whose_every_copy_is_rolled_back` in `xalog-simulation/src/group/directed_tests/old_disks.rs`. The test beside it shows that a history point reveals the loss.
