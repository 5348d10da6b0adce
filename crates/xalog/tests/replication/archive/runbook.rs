//! Runs the commands of the two restore procedures in `docs/runbook.md`, with this test's variables.

use std::{collections::BTreeMap, path::Path, process::Command};

use xalog_client::operation::put;
use xalog_coordinator::{Branch, Coordinator};

use super::fixture::*;
use crate::{
    fleet_file::TestFleet,
    support::{group::TestGroup, *},
};

struct Procedure<'a> {
    /// The section's blocks, after the one that sets its variables.
    blocks: std::vec::IntoIter<&'static str>,
    directory: &'a Path,
    variables: BTreeMap<&'static str, String>,
}

impl<'a> Procedure<'a> {
    fn load(title: &str, archive: &'a TestArchive) -> Self {
        let mut sections = include_str!("../../../../../docs/runbook.md").split("\n## ");
        let blocks = sections.find(|section| section.starts_with(title)).unwrap().split("```sh\n").skip(2);
        let blocks = Vec::from_iter(blocks.map(|block| block.split("```").next().unwrap())).into_iter();
        let path = format!("{}:/usr/bin:/bin", Path::new(EXECUTABLE).parent().unwrap().display());
        let variables = [("PATH", path), ("XALOG_ARCHIVE", archive.url.clone())].into();
        Self { blocks, directory: archive.directory.path(), variables }
    }

    /// Returns the standard error.
    fn run_block(&self, block: &str) -> String {
        let mut command = Command::new("timeout");
        command
            .args([&LONG_TIMEOUT.as_secs().to_string(), "bash", "-euc", block])
            .current_dir(self.directory);
        let result = CommandResult::from(command.env_clear().envs(&self.variables).output().unwrap());
        let stderr = result.stderr.clone();
        result.assert_success();
        stderr
    }

    fn run_next_block(&mut self) {
        let block = self.blocks.next().unwrap();
        self.run_block(block);
    }
}

#[tokio::test]
async fn bad_writes_are_undone_from_a_side_copy_while_production_keeps_later_writes() {
    let (group, archive, mut spare_node) =
        (TestGroup::start().await, TestArchive::create(), TestNode::start());
    spare_node.process.kill().unwrap();
    let _archiver = archive.start_archiver(&[group.get_endpoint()], &[]);
    let client = group.create_client();
    try_put(&client, "customer/1", "good").await.unwrap();
    let time = format_time(archive.wait_for_restore_point().await.round.unix_time_ms);
    try_put(&client, "customer/1", "bad").await.unwrap();
    try_put(&client, "booking/1", "later").await.unwrap();
    archive.wait_for_restore_point().await;

    let fleet = TestFleet::create();
    fleet.register_store("customers", &group.get_endpoint());
    let mut procedure = Procedure::load("Undoing bad writes", &archive);
    procedure.variables.extend([
        ("UNTIL", time),
        ("PREFIX", "customer/".into()),
        ("COPY", spare_node.process.get_endpoint()),
        ("STORE", "customers".into()),
        ("XALOG_FLEET", fleet.get_path("fleet.toml").display().to_string()),
    ]);
    procedure.run_next_block();
    // An operator's certificate cannot serve the copy, so step 2 must not read these files.
    let tls_variables = "export XALOG_TLS_CERTIFICATE=absent XALOG_TLS_KEY=absent XALOG_TLS_CA=absent";
    let block = procedure.blocks.next().unwrap();
    procedure.run_block(&format!("{tls_variables}\n{block}"));
    let plan: serde_json::Value =
        serde_json::from_slice(&std::fs::read(procedure.directory.join("plan.json")).unwrap()).unwrap();
    let position = plan["archive"]["feed_positions"][group.members[0].read_store_id().unwrap().to_string()]
        .as_str()
        .unwrap();
    let changes = group.run_command(0, &["changes", "--from", position, "--limit=2"]).assert_success();
    let changes = Vec::from_iter(changes.lines().map(|line| line.split_once("\tput\t").unwrap().1));
    assert_eq!(changes, ["customer/1\tbad", "booking/1\tlater"]);
    procedure
        .run_block(&format!(r#"xalog plan-restore --until "$UNTIL" plan.json | grep -- " {position}$""#));
    procedure.run_next_block();
    assert_eq!(procedure.blocks.next(), None);
    let expected_rows =
        [("booking/1", "later"), ("customer/1", "good")].map(|(key, value)| (key.into(), value.into()));
    assert_eq!(read_rows(&client).await, expected_rows.into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_is_replaced_and_its_coordinator_and_archiver_continue() {
    let mut groups = [TestGroup::start().await, TestGroup::start().await];
    let (archive, endpoints) = (TestArchive::create(), groups.each_ref().map(TestGroup::get_endpoint));
    let store_ids = groups.each_ref().map(|group| group.members[0].read_store_id().unwrap());
    let coordinator_directory = archive.directory.path().join("coordinator");
    let commit_booking = async |key: &str| {
        let coordinator =
            Coordinator::open(&coordinator_directory, &endpoints, Default::default()).await.unwrap();
        let branches = [0, 1].map(|node_index| Branch { node_index, operations: vec![put(key, "")] });
        let booking =
            coordinator.run_with_retries(|transaction| transaction.execute_and_commit(branches.to_vec()));
        booking.await.result.unwrap();
        coordinator.close().await;
    };
    let _archiver = archive.start_archiver(&endpoints, &[]);
    commit_booking("before").await;
    let time = format_time(archive.wait_for_restore_point().await.round.unix_time_ms);
    commit_booking("discarded").await;
    let discarded_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;

    let (fleet, names) = (TestFleet::create(), ["inventory", "billing"]);
    names.iter().zip(&endpoints).for_each(|(name, endpoint)| fleet.register_store(name, endpoint));
    let mut procedure = Procedure::load("Restoring the fleet to a time", &archive);
    procedure.variables.extend([
        ("UNTIL", time),
        ("XALOG_FLEET", fleet.get_path("fleet.toml").display().to_string()),
        ("STORE_IDS", store_ids.map(|store_id| store_id.to_string()).join(",")),
        ("COORDINATOR_DIRECTORY", coordinator_directory.display().to_string()),
    ]);
    procedure.run_next_block();
    let restore_block = procedure.blocks.next().unwrap();
    for (group, name) in groups.iter_mut().zip(names) {
        (0..3).for_each(|index| group.lose_disk(index));
        procedure.variables.insert("STORE", name.into());
        procedure
            .variables
            .insert("XALOG_DATA_DIRECTORY", group.members[1].data_directory.display().to_string());
        let notes = procedure.run_block(restore_block);
        let cut = notes.split_once("--restored-cut ").unwrap().1.lines().next().unwrap();
        procedure.variables.insert("CUT", cut.into());
    }
    groups.iter_mut().for_each(TestGroup::restart_members);
    (0..2).for_each(|_| procedure.run_next_block());
    assert_eq!(procedure.blocks.next(), None);
    commit_booking("later").await;

    let latest_time_ms = archive.wait_for_restore_point().await.round.unix_time_ms;
    let list_keys = |rows: Rows| Vec::from_iter(rows.into_keys().map(|key| String::from_utf8(key).unwrap()));
    for (group, store_id) in groups.iter().zip(store_ids) {
        assert_eq!(list_keys(read_rows(&group.create_client()).await), ["before", "later"]);
        assert_eq!(list_keys(archive.replay_store(latest_time_ms, store_id).await), ["before", "later"]);
        assert_eq!(
            list_keys(archive.replay_store(discarded_time_ms, store_id).await),
            ["before", "discarded"]
        );
    }
}

#[tokio::test]
async fn plans_feed_position_of_an_empty_store_is_valid_only_on_that_store() {
    let ([node, other_node], archive) = ([(); 2].map(|()| TestNode::start()), TestArchive::create());
    let _archiver = archive.start_archiver(&[node.process.get_endpoint()], &[]);
    archive.run_plan(archive.wait_for_restore_point().await.round.unix_time_ms).assert_success();
    let (plan, store_id) = (archive.read_plan(), node.process.read_store_id().unwrap().to_string());
    let position = plan["archive"]["feed_positions"][store_id].as_str().unwrap();
    assert!(position.ends_with("-0"), "{position}");
    for node in [&node, &other_node] {
        try_put(&node.create_client(), "first", "").await.unwrap();
    }
    let arguments = ["changes", "--from", position, "--limit=1"];
    assert!(node.run_command(&arguments).assert_success().contains("first"));
    other_node.run_command(&arguments).assert_failure(4, "HISTORY_DIVERGED");
}
