//! A copy of the decision log from within its run, which lacks an unmarked commit, is used beside the original.

use rustix::process::Signal;
use xalog_proto::{RollbackCondition, RollbackRequest};

use super::*;

impl Setup {
    /// Returns the owner, which has logged a commit and sent nothing, the XID, and a copy of the log without it.
    fn log_commit_after_copy(&self, key: &str) -> (CoordinatorProcess, String, PathBuf) {
        let (mut owner, copy) = (self.start_coordinator(Some(key)), self.directory.path().join("copy"));
        owner.advance_to(Step::Prepared);
        // A running log renames its manifest during the copy.
        owner.pause_process();
        copy_directory(&self.coordinator_directory, &copy);
        owner.send_signal(Signal::CONT);
        let xid = owner.advance_to(Step::Logged);
        (owner, xid, copy)
    }

    /// Sends the first `request_count` requests of a presumed abort: a fence to each node, then a rollback to each.
    #[tokio::main(flavor = "current_thread")]
    async fn start_presumed_abort(&self, xid: &str, request_count: usize) {
        for index in 0..request_count {
            let client =
                Client::new(&self.cluster.get_endpoints()[index % NODE_COUNT], Default::default()).unwrap();
            let is_fence = index < NODE_COUNT;
            let condition =
                if is_fence { RollbackCondition::UnlessVoted } else { RollbackCondition::Unspecified };
            let request =
                RollbackRequest { xid: xid.parse().ok(), condition: condition.into(), ..Default::default() };
            assert_eq!(client.rollback(request).await.is_err(), is_fence);
        }
    }
}

#[test]
fn booking_is_atomic_wherever_the_copy_stops() {
    let setup = Setup::start();
    for (request_count, has_restart) in (1..=2 * NODE_COUNT).flat_map(|count| [(count, false), (count, true)])
    {
        let (key, is_committed) = (format!("{request_count}-{has_restart}"), request_count < NODE_COUNT);
        let (mut owner, xid, _) = setup.log_commit_after_copy(&key);
        setup.start_presumed_abort(&xid, request_count);
        if has_restart {
            owner.kill();
            setup.resolve(if is_committed { 0 } else { NOT_ATOMIC }, &[]);
        } else {
            let result = owner.advance_to(Step::Delivered);
            assert!(
                result.starts_with(if is_committed { "Complete" } else { "Conflict" }),
                "{key}: {result}"
            );
        }
        setup.assert_presence(&key, is_committed);
    }
}

#[test]
fn newer_log_commits_nothing_while_the_node_that_the_copy_has_rolled_back_is_down() {
    let mut setup = Setup::start();
    let (_, xid, _) = setup.log_commit_after_copy("booking");
    setup.start_presumed_abort(&xid, NODE_COUNT + 1);
    setup.cluster.nodes[1].restart().unwrap();
    setup.cluster.nodes[0].kill().unwrap();
    let timeout = 2 * xalog_coordinator::CoordinatorOptions::default().delivery_timeout;
    assert_eq!(setup.run_resolve(&["--timeout", &format!("{timeout:?}")]).status.code(), Some(UNREACHABLE));
    setup.cluster.nodes[0].start().unwrap();
    setup.resolve(NOT_ATOMIC, &[]);
    setup.assert_presence("booking", false);
}

/// The other tests rely on this order of a real copy's requests.
#[test]
fn copy_fences_every_vote_before_it_rolls_back() {
    let mut setup = Setup::start();
    let (_, _, copy) = setup.log_commit_after_copy("booking");
    setup.coordinator_directory = copy;
    assert_eq!(setup.resolve(0, &[])["rolled_back_branch_count"], NODE_COUNT);
    for node in &mut setup.cluster.nodes {
        node.kill().unwrap();
        let output = run_xalog(&["dump", "--data-directory", node.data_directory.to_str().unwrap()]);
        let text = String::from_utf8(output.stdout).unwrap();
        // `dump` shows a fence as a record without rows.
        let kinds = ["prepare", "empty", "rolled_back"];
        assert!(text.split_whitespace().filter(|word| kinds.contains(word)).eq(kinds), "{text}");
    }
}

#[test]
fn reported_commit_survives_the_copy() {
    let mut setup = Setup::start();
    let (mut owner, _, copy) = setup.log_commit_after_copy("booking");
    setup.cluster.nodes[..2].iter_mut().for_each(|node| node.kill().unwrap());
    assert_eq!(owner.advance_to(Step::Delivered), "Pending");
    owner.kill();
    setup.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    setup.coordinator_directory = copy;
    assert_eq!(setup.resolve(0, &[])["committed_branch_count"], 2);
    setup.assert_presence("booking", true);
}
