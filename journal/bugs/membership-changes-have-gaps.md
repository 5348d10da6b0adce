# Some membership changes are refused or missed beside restarts and outdated names

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Membership changes have gaps. `replace-member` waits for ever if each failing attempt outlasts `--timeout`. A forced removal during a change is refused if the other side restarted. An empty directory can be listed under an outdated DNS name. An idle client that missed a single node's growth knows only the failed address. Residuals.

[journal/bugs/replace-member-never-returns.md](../../journal/bugs/replace-member-never-returns.md), [journal/bugs/forced-removal-during-change.md](../../journal/bugs/forced-removal-during-change.md), [journal/bugs/outdated-name-reaches-other-member.md](../../journal/bugs/outdated-name-reaches-other-member.md), [journal/bugs/client-of-single-node-misses-its-growth.md](../../journal/bugs/client-of-single-node-misses-its-growth.md). Inferred by reading.

Each has a run with the same evidence in which today's behaviour is right:

| Gap | The other run |
|---|---|
| `replace-member` waits | Each failure was transient, and the current attempt is a copy that takes hours and succeeds |
| A forced removal is refused | The restarted voter is on an old disk, and lacks the last commit. `admit-member` resolves it |
| An outdated name is listed | The name is an alias or a proxy of that directory. Refusing those [lost](outdated-name-reaches-other-member.md) |
| An idle client knows one address | The node has not grown. A client without a stream has received nothing in either run; polling [lost](client-of-single-node-misses-its-growth.md#options) |

**Tests,** in that order, which are expected to fail:

- `a_series_of_failures_ends_the_wait_if_each_attempt_outlasts_the_timeout` in `crates/xalog/src/commands/members.rs`
- `a_restarted_voter_with_every_record_supports_a_forced_removal` in `crates/xalog-replication/src/control/tests/forced_removal.rs`
- `an_empty_directory_with_an_unlisted_address_is_not_listed_under_an_outdated_name` in `crates/xalog-replication/src/control/tests.rs`
- `test_client_without_a_stream_during_the_growth_of_a_single_node_fails_over` in `clients/python/tests/test_missed_growth.py`
