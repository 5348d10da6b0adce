//! Real `xalog serve --peer` processes for a test.

use std::{fs, path::PathBuf};

use futures::future::select_all;
use tempfile::TempDir;
use xalog_client::{AdminClient, Client};
use xalog_harness::cluster::{ClusterOptions, LocalCluster, LocalNode};
use xalog_proto::NodeState;

use super::{
    CommandResult, EXECUTABLE, LONG_TIMEOUT, build_client_options, create_directory, run_xalog, wait_until,
};

pub struct TestGroup {
    /// The first three are the initial members, and any others are spares.
    pub members: Vec<LocalNode>,
    pub directory: TempDir,
}

impl TestGroup {
    /// All processes are stopped, and only the first has a store.
    pub fn create(process_count: usize) -> Self {
        let directory = create_directory();
        let options = ClusterOptions::new(EXECUTABLE, directory.path(), process_count);
        let mut group = Self { members: LocalCluster::start(&options).unwrap().nodes, directory };
        for index in 0..process_count {
            let vm_clock_path = group.get_vm_clock_path(index);
            fs::write(&vm_clock_path, [0; 4096]).unwrap();
            let peers = [1, 2].map(|offset| group.members[(index + offset) % 3].get_endpoint()).join(",");
            let member = &mut group.members[index];
            member.kill().unwrap();
            fs::remove_dir_all(&member.data_directory).unwrap();
            member.serve_arguments = vec![
                format!("--peer={peers}"),
                format!("--vm-clock={}", vm_clock_path.display()),
                "--segment-size=64KiB".into(),
            ];
        }
        group.members[0].create_store().unwrap();
        group
    }

    pub async fn start() -> Self {
        let mut group = Self::create(3);
        group.start_members().await;
        group
    }

    pub async fn start_members(&mut self) {
        self.members[..3].iter_mut().for_each(|member| member.start().unwrap());
        self.wait_until_redundant().await;
    }

    /// A file that stands for the VMClock device.
    pub fn get_vm_clock_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("vmclock-{index}"))
    }

    fn list_running_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|index| self.members[*index].get_process_id().is_some())
    }

    /// `A+B+C` of the initial members.
    pub fn get_endpoint(&self) -> String {
        [0, 1, 2].map(|index| self.members[index].get_endpoint()).join("+")
    }

    /// `None` if the member does not answer.
    pub async fn get_state(&self, index: usize) -> Option<NodeState> {
        let client = AdminClient::new(&self.members[index].get_endpoint(), Default::default()).unwrap();
        client.get_status().await.ok().map(|status| status.state())
    }

    pub async fn wait_for_state(&self, index: usize, state: NodeState) {
        let description = format!("member {index} is {state:?}");
        wait_until(&description, async || self.get_state(index).await == Some(state)).await;
    }

    pub async fn wait_for_leader(&self) -> usize {
        let wait_for_member = async |index| (self.wait_for_state(index, NodeState::Serving).await, index).1;
        select_all(self.list_running_indexes().map(|index| Box::pin(wait_for_member(index)))).await.0
    }

    /// Waits until a leader serves and both of its followers count.
    pub async fn wait_until_redundant(&self) {
        let is_redundant = async || {
            let (leader, mut follower_count) = (self.wait_for_leader().await, 0);
            for index in self.list_running_indexes() {
                follower_count += usize::from(self.get_state(index).await == Some(NodeState::Following));
            }
            follower_count == 2
                && self.run_command(leader, &["mirrors"]).stdout.matches("counting").count() == 2
        };
        wait_until("all members are admitted", is_redundant).await;
    }

    pub async fn connect_to_leader(&self) -> Client {
        let endpoint = self.members[self.wait_for_leader().await].get_endpoint();
        let client = Client::new(&endpoint, build_client_options()).unwrap();
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        client
    }

    pub async fn transfer_leadership(&self, index: usize) {
        self.wait_until_redundant().await;
        let address = self.members[index].get_endpoint();
        self.run_command(index, &["transfer-leadership", "--to", &address]).assert_success();
        assert_eq!(self.wait_for_leader().await, index);
    }

    /// Runs `xalog ARGUMENTS` against one member.
    pub fn run_command(&self, index: usize, arguments: &[&str]) -> CommandResult {
        run_xalog(&[arguments, &["--endpoint", &self.members[index].get_endpoint()]].concat())
    }
}

impl Drop for TestGroup {
    fn drop(&mut self) {
        for member in self.members.iter().filter(|_| std::thread::panicking()) {
            eprintln!("{}:\n{}", member.get_endpoint(), member.read_log_tail());
        }
    }
}
