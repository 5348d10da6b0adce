//! The commands with a fleet file.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
};

use serde_json::Value;
use tempfile::TempDir;
use xalog_client::{FleetFile, operation};
use xalog_launcher::cluster::{ClusterOptions, LocalCluster, LocalNode};
use xalog_log::format::TEST_FORMAT_VARIABLE;

use crate::support::{group::TestGroup, *};

pub struct TestFleet {
    pub directory: TempDir,
}

impl TestFleet {
    pub fn create() -> Self {
        Self { directory: create_directory() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// `XALOG_ENDPOINTS` is malformed, because `XALOG_FLEET` overrides it.
    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&self.directory).env("XALOG_FLEET", "fleet.toml");
        command.env("XALOG_ENDPOINTS", "unused");
        command
    }

    pub fn run_command(&self, arguments: &str) -> CommandResult {
        self.build_command(arguments).output().unwrap().into()
    }

    pub fn register_store(&self, name: &str, endpoint: &str) {
        self.run_command(&format!("register-stores {name}={endpoint}")).assert_success();
    }

    fn list_addresses(&self, name: &str) -> Vec<String> {
        let file = FleetFile::open(self.get_path("fleet.toml")).unwrap();
        let mut addresses = file.get_endpoint(name).unwrap().get_store().addresses.clone();
        addresses.sort();
        addresses
    }
}

fn list_endpoints(group: &TestGroup, indexes: &[usize]) -> Vec<String> {
    let mut endpoints = Vec::from_iter(indexes.iter().map(|&index| group.members[index].get_endpoint()));
    endpoints.sort();
    endpoints
}

#[tokio::test]
async fn commands_choose_their_stores_by_name() {
    let fleet = TestFleet::create();
    let options = ClusterOptions::new(EXECUTABLE, fleet.directory.path(), 2);
    let mut nodes = [0, 1].map(|index| LocalNode::new(&options, index).unwrap());
    for (name, node) in ["inventory", "billing"].into_iter().zip(&mut nodes) {
        let (directory, address) = (node.data_directory.display(), node.get_endpoint());
        fleet
            .run_command(&format!("init --data-directory {directory} --store {name} --addresses {address}"))
            .assert_success();
        node.start().unwrap();
    }
    let [inventory, billing] = nodes.each_ref().map(LocalNode::get_endpoint);
    fleet
        .run_command("init --data-directory other --store billing --addresses 127.0.0.1:1")
        .assert_failure(2, "the name billing belongs to");
    fleet.run_command("init --data-directory other").assert_failure(2, "--store");
    assert!(!fleet.get_path("other").exists());

    wait_until("both serve", async || fleet.run_command("status").exit_code == Some(0)).await;
    fleet.run_command("put --store billing key value").assert_success();
    assert_eq!(fleet.run_command(&format!("get key --endpoint {billing}")).assert_success().trim(), "value");
    assert_eq!(fleet.run_command("get key --store inventory").exit_code, Some(3));
    fleet.run_command("get key").assert_failure(2, "--store is missing; the fleet file");
    fleet
        .run_command("get key --store Billing")
        .assert_failure(2, "no store \"Billing\"; it has inventory, billing");
    fleet
        .run_command(&format!("get key --store billing --endpoint {inventory}"))
        .assert_failure(8, "STALE_STORE");
    fleet
        .run_command(&format!("recover --fleet fleet.toml --endpoints {billing}"))
        .assert_failure(2, "--fleet does not apply");
    assert_eq!(
        fleet
            .run_command(&format!("status --json --endpoints {billing}"))
            .parse_json()
            .as_array()
            .unwrap()
            .len(),
        1
    );

    let file = FleetFile::open(fleet.get_path("fleet.toml")).unwrap();
    let client = xalog_client::Client::from_fleet(&file, "billing", build_client_options()).unwrap();
    prepare_branch(&client, "in-doubt", vec![operation::put("locked", "pending")]).await;
    for command in ["recover", "branches"] {
        let listing = fleet.run_command(&format!("{command} --json")).parse_json();
        assert_eq!(listing["transactions"][0]["branches"][0]["store"], "billing");
    }
    client.commit(create_commit("in-doubt")).await.unwrap();
    for command in
        ["top --count 1", "members", "backup --backup-directory backup --hold-timeout 10s", "export rows"]
    {
        fleet.run_command(command).assert_success();
    }
    assert_eq!(fs::read_dir(fleet.get_path("rows")).unwrap().count(), 2);

    // Each store is now at the other's address.
    let text = fs::read_to_string(fleet.get_path("fleet.toml")).unwrap();
    let quote = |address| format!("\"{address}\"");
    let swapped = text
        .replace(&quote(&inventory), "?")
        .replace(&quote(&billing), &quote(&inventory))
        .replace('?', &quote(&billing));
    fs::write(fleet.get_path("fleet.toml"), swapped).unwrap();
    for command in [
        "status",
        "recover",
        "members",
        "backup --backup-directory second",
        "export second-rows",
        "put --store billing a b",
    ] {
        let result = fleet.run_command(command);
        assert!(
            result.exit_code == Some(8) && (result.stdout + &result.stderr).contains("STALE_STORE"),
            "{command}"
        );
    }
    fs::write(fleet.get_path("fleet.toml"), text.replace("addresses", "address")).unwrap();
    fleet.run_command("status").assert_failure(2, "line 4: unknown key \"address\"");
}

#[tokio::test]
async fn variable_of_another_store_is_not_ignored() {
    let (fleet, nodes) = (TestFleet::create(), [TestNode::start(), TestNode::start()]);
    fleet.register_store("listed", &nodes[0].process.get_endpoint());
    let run_with = |arguments: &str, name: &str, value: &str| -> CommandResult {
        fleet.build_command(arguments).env(name, value).output().unwrap().into()
    };
    for (name, value) in
        [("XALOG_ENDPOINT", nodes[1].process.get_endpoint()), ("XALOG_STORE_ID", "1".repeat(32))]
    {
        for command in ["put refused value", "finalize-upgrade"] {
            run_with(command, name, &value).assert_failure(2, name);
        }
        for command in ["put key value --store listed", "put key value --fleet fleet.toml"] {
            run_with(command, name, &value).assert_success();
        }
    }
    let statuses = fleet.run_command("status --json").parse_json();
    let listed_id = statuses[0]["store_id"].as_str().unwrap();
    assert_eq!(run_with("get refused", "XALOG_STORE_ID", listed_id).exit_code, Some(3));
}

#[tokio::test]
async fn stop_check_finds_a_machine_under_each_of_its_names() {
    let (fleet, group, node) = (TestFleet::create(), TestGroup::start().await, TestNode::start());
    let to_alias = |endpoint: String| endpoint.replace("127.0.0.1", "localhost");
    fleet.register_store("group", &to_alias(group.get_endpoint()));
    fleet.register_store("single", &node.process.get_endpoint());
    fleet.run_command("status --safe-to-stop --hosts localhost").assert_failure(5, "2 of 2 stores");
    let member = group.members[1].get_endpoint();
    let command = format!("status --safe-to-stop --hosts {member},{}", to_alias(member.clone()));
    wait_until("both names count as one member", async || {
        fleet.run_command(&command).stdout.starts_with("the 1 members")
    })
    .await;
}

#[tokio::test]
async fn membership_commands_keep_the_file_current() {
    let (fleet, mut group) = (TestFleet::create(), TestGroup::create(5));
    group.start_members().await;
    group.members[3..].iter_mut().for_each(|member| member.start().unwrap());
    let addresses = Vec::from_iter(group.members.iter().map(LocalNode::get_endpoint));
    fleet
        .run_command(&format!("register-stores {},{}", addresses[0], addresses[1]))
        .assert_failure(2, "are the same store");
    fleet.run_command(&format!("register-stores {}", addresses[1])).assert_success();
    assert_eq!(fleet.list_addresses("store-1"), list_endpoints(&group, &[0, 1, 2]));

    fleet.run_command(&format!("replace-member {} {}", addresses[0], addresses[3])).assert_success();
    fleet.run_command(&format!("add-member --learner {}", addresses[4])).assert_success();
    fleet.run_command(&format!("register-stores {}", addresses[4])).assert_failure(2, "has 3 voters");
    assert_eq!(fleet.list_addresses("store-1"), list_endpoints(&group, &[1, 2, 3]));
    fleet.run_command(&format!("add-member {} --endpoint {}", addresses[4], addresses[2])).assert_success();
    assert_eq!(fleet.list_addresses("store-1"), list_endpoints(&group, &[1, 2, 3, 4]));
    fleet.run_command(&format!("remove-member --store store-1 {}", addresses[4])).assert_success();
    assert_eq!(fleet.list_addresses("store-1"), list_endpoints(&group, &[1, 2, 3]));

    let other_node = TestNode::start();
    let other_address = other_node.process.get_endpoint();
    fleet.register_store("other", &other_address);
    fleet
        .run_command(&format!("add-member --store store-1 {other_address}"))
        .assert_failure(2, "already listed for store");
    let text = fs::read_to_string(fleet.get_path("fleet.toml")).unwrap();
    fs::write(
        fleet.get_path("fleet.toml"),
        text.replace(&format!("{}\"", addresses[3]), &format!("{}\"", addresses[0])),
    )
    .unwrap();
    let report = fleet.run_command("members").assert_success();
    assert!(
        report.contains("the fleet file lacks it") && report.contains("only the fleet file has it"),
        "{report}"
    );
}

#[tokio::test]
async fn large_fleet_is_summarized_with_its_unhealthy_members() {
    let (fleet, mut group) = (TestFleet::create(), TestGroup::start().await);
    let mut cluster =
        LocalCluster::start(&ClusterOptions::new(EXECUTABLE, fleet.directory.path(), 13)).unwrap();
    fleet
        .run_command(&format!(
            "register-stores group={} {}",
            group.get_endpoint(),
            cluster.get_endpoints().join(",")
        ))
        .assert_success();
    let [first, second, third] = [0, 1, 2].map(|index| group.members[index].get_endpoint());
    let count_rows = |report: &str| {
        report.lines().filter(|line| line.starts_with("store-") || line.starts_with("group ")).count()
    };
    for command in ["status", "members"] {
        let report = fleet.run_command(command).assert_success();
        assert!(report.starts_with("stores: 14 healthy\n") && count_rows(&report) == 0, "{report}");
        assert_eq!(count_rows(&fleet.run_command(&format!("{command} --all")).assert_success()), 16);
    }
    assert_eq!(fleet.run_command("status --json").parse_json()[15]["store"], "store-13");
    let is_safe = async || fleet.run_command("status --safe-to-stop --store group").exit_code == Some(0);
    wait_until("any member may stop", is_safe).await;
    fleet.run_command(&format!("status --safe-to-stop --hosts {second}")).assert_success();
    fleet
        .run_command(&format!("status --safe-to-stop --hosts {first},{second}"))
        .assert_failure(4, "would stop together");
    fleet
        .run_command("status --safe-to-stop --hosts 127.0.0.1")
        .assert_failure(5, "not safe to stop: 14 of 14 stores");
    fleet.run_command("status --safe-to-stop --hosts 127.0.0.2").assert_failure(2, "of no voter");

    group.members[2].kill().unwrap();
    let is_unsafe =
        async || fleet.run_command(&format!("status --safe-to-stop --hosts {second}")).exit_code == Some(5);
    wait_until("the second member is needed", is_unsafe).await;
    let report = fleet.run_command("status").assert_success();
    assert!(
        report.starts_with("stores: 13 healthy, 1 degraded\n")
            && report.contains(&third)
            && count_rows(&report) == 1,
        "{report}"
    );
    cluster.nodes[12].kill().unwrap();
    for command in ["status", "members"] {
        let CommandResult { exit_code, stdout, .. } = fleet.run_command(command);
        let first_row = stdout.lines().skip_while(|line| !line.starts_with("STORE")).nth(1).unwrap();
        assert!(
            exit_code == Some(6) && stdout.contains("1 NOT SERVING") && first_row.starts_with("store-13"),
            "{stdout}"
        );
    }
    group.members[1].kill().unwrap();
    wait_until("the group has no quorum", async || {
        fleet.run_command("members").stdout.contains("2 NOT SERVING")
    })
    .await;
}

#[tokio::test]
async fn no_store_is_finalized_until_all_are_upgraded() {
    let (fleet, mut nodes) = (TestFleet::create(), [TestNode::start(), TestNode::start()]);
    fleet
        .run_command(&format!(
            "register-stores {},{}",
            nodes[0].process.get_endpoint(),
            nodes[1].process.get_endpoint()
        ))
        .assert_success();
    let list_formats = || {
        let statuses = fleet.run_command("status --json").parse_json();
        [0, 1].map(|index| statuses[index]["active_format"].as_u64().unwrap())
    };
    let old_formats = list_formats();
    let mut upgrade_and_finalize = async |index: usize| -> CommandResult {
        nodes[index].process.variables = vec![(TEST_FORMAT_VARIABLE, "1")];
        nodes[index].crash_and_restart().wait_until_ready(LONG_TIMEOUT).await.unwrap();
        fleet.build_command("finalize-upgrade").env(TEST_FORMAT_VARIABLE, "1").output().unwrap().into()
    };
    upgrade_and_finalize(0)
        .await
        .assert_failure(4, "no store was changed: not ready: 1 of 2 stores\nstore-2: ");
    assert_eq!(list_formats(), old_formats);
    upgrade_and_finalize(1).await.assert_success();
    assert!(list_formats().iter().all(|format| *format > old_formats[0]));
}

#[tokio::test]
async fn cluster_writes_its_file_again_for_other_stores() {
    let fleet = TestFleet::create();
    for arguments in ["--nodes 2", "--nodes 1 --failover"] {
        let mut command = fleet.build_command(&format!("cluster --json --directory . {arguments}"));
        let mut cluster = ChildProcess(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(cluster.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let nodes: Value = serde_json::from_str(&line).unwrap();
        let file = FleetFile::open(nodes["fleet_file"].as_str().unwrap()).unwrap();
        assert_eq!(
            Value::from_iter(file.list_endpoints().iter().map(|store| store.get_endpoint())),
            nodes["endpoints"]
        );
        wait_until("all serve", async || fleet.run_command("status").exit_code == Some(0)).await;
        fleet.run_command("put --store node-0 key value").assert_success();
    }
}

#[tokio::test]
async fn client_and_feed_follow_a_node_to_its_new_address() {
    let (fleet, mut node) = (TestFleet::create(), TestNode::start());
    fleet.register_store("a", &node.process.get_endpoint());
    let file = FleetFile::open(fleet.get_path("fleet.toml")).unwrap();
    let (store, client) = (
        file.get_endpoint("a").unwrap(),
        xalog_client::Client::from_fleet(&file, "a", build_client_options()).unwrap(),
    );
    let options = build_client_options().with_fleet_endpoint(&store);
    let mut feed =
        xalog_client::ChangeFeed::subscribe(store.get_endpoint(), options, None, "").await.unwrap();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();

    node.process.kill().unwrap();
    let mut moved_node =
        LocalNode::new(&ClusterOptions::new(EXECUTABLE, node.directory.path(), 1), 0).unwrap();
    moved_node.start().unwrap();
    fleet.register_store("a", &moved_node.get_endpoint());
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    try_put(&client, "key", "value").await.unwrap();
    assert_eq!(feed.read_commit().await.unwrap().changes[0].key, b"key");
}
