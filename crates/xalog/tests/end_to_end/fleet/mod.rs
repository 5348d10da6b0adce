//! The commands that treat several stores as one system.

mod backup;
mod cut;
mod hold;
mod lookup;
mod many_jvms;
mod ordered_ids;
mod timelines;

use std::{path::PathBuf, time::Duration};

use tempfile::TempDir;
use xalog_client::{Branch, Client, operation};
use xalog_launcher::cluster::{ClusterOptions, LocalCluster};
use xalog_proto::Xid;

use crate::support::{delaying_proxy::start_delaying_proxy, *};

/// The highest that a node accepts, for a machine of any speed.
const LONG_HOLD_FLAG: &str = "--hold-timeout=30s";

struct Fleet {
    cluster: LocalCluster,
    directory: TempDir,
}

/// Each node's branch has its own qualifier, as under a JTA manager.
fn create_branch_xid(name: &str, node_index: usize) -> Xid {
    Xid { branch_qualifier: format!("branch-{node_index}").into(), ..create_xid(name) }
}

impl Fleet {
    async fn start(node_count: usize, serve_arguments: &[&str]) -> Self {
        let directory = create_directory();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path(), node_count);
        options.serve_arguments =
            ["--segment-size=64KiB"].iter().chain(serve_arguments).map(ToString::to_string).collect();
        let fleet = Self { cluster: LocalCluster::start(&options).unwrap(), directory };
        fleet.wait_until_ready().await;
        fleet
    }

    async fn wait_until_ready(&self) {
        for node_index in 0..self.cluster.nodes.len() {
            self.create_client(node_index).wait_until_ready(LONG_TIMEOUT).await.unwrap();
        }
    }

    fn get_endpoint(&self, node_index: usize) -> String {
        self.cluster.nodes[node_index].get_endpoint()
    }

    fn get_store_id(&self, node_index: usize) -> String {
        self.cluster.nodes[node_index].read_store_id().unwrap().to_string()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_client(&self, node_index: usize) -> Client {
        Client::new(&self.get_endpoint(node_index), build_client_options()).unwrap()
    }

    /// The branch writes the key `name`.
    async fn prepare_branch(&self, name: &str, node_index: usize) -> Branch {
        let mut branch = Branch::new(&self.create_client(node_index), create_branch_xid(name, node_index));
        branch.execute_and_prepare(vec![operation::put(name, "value")], Vec::new()).await.unwrap();
        branch
    }

    /// Runs `xalog commit`, `rollback` or `forget` for one branch.
    fn decide_branch(&self, subcommand: &str, name: &str, node_index: usize) {
        let xid = create_branch_xid(name, node_index).to_string();
        run_xalog(&[subcommand, &xid, "--endpoint", &self.get_endpoint(node_index)]).assert_success();
    }

    /// The indexes of the nodes that have `key`. Fails if it is locked.
    async fn find_key(&self, key: &str) -> Vec<usize> {
        let mut node_indexes = Vec::new();
        for node_index in 0..self.cluster.nodes.len() {
            node_indexes
                .extend(try_get(&self.create_client(node_index), key).await.unwrap().map(|_| node_index));
        }
        node_indexes
    }

    /// Adds `--endpoints`.
    fn run_command(&self, arguments: &[&str]) -> CommandResult {
        run_xalog(&[arguments, &["--endpoints", &self.cluster.get_endpoints().join(",")]].concat())
    }
}
