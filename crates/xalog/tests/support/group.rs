//! Real `xalog serve --peer` processes for a test.

use std::{
    fs,
    path::{Path, PathBuf},
};

use futures::future::select_all;
use rand::Rng;
use tempfile::TempDir;
use xalog_client::{AdminClient, Client};
use xalog_launcher::cluster::{ClusterOptions, LocalNode};
use xalog_proto::NodeState;

use super::{
    CommandResult, EXECUTABLE, LONG_TIMEOUT, build_client_options, create_directory, run_xalog, wait_until,
};

pub struct TestGroup {
    /// The first `member_count` are the initial members, and any others are spares.
    pub members: Vec<LocalNode>,
    pub member_count: usize,
    pub directory: TempDir,
}

impl TestGroup {
    /// Three members, and spares up to `process_count`.
    pub fn create(process_count: usize) -> Self {
        Self::create_with_spares(3, process_count - 3)
    }

    /// All processes are stopped, and only the first has a store.
    pub fn create_with_spares(member_count: usize, spare_count: usize) -> Self {
        let (directory, process_count) = (create_directory(), member_count + spare_count);
        let options = ClusterOptions::new(EXECUTABLE, directory.path(), process_count);
        let members = (0..process_count).map(|index| LocalNode::new(&options, index).unwrap()).collect();
        let mut group = Self { members, member_count, directory };
        for index in 0..process_count {
            let vm_clock_path = group.get_vm_clock_path(index);
            fs::write(&vm_clock_path, [0; 4096]).unwrap();
            let peers = (1..member_count).map(|offset| &group.members[(index + offset) % member_count]);
            let mut arguments = Vec::from_iter(peers.map(|peer| format!("--peer={}", peer.get_endpoint())));
            arguments
                .extend([format!("--vm-clock={}", vm_clock_path.display()), "--segment-size=64KiB".into()]);
            group.members[index].serve_arguments = arguments;
        }
        group.members[0].create_store().unwrap();
        group
    }

    pub async fn start() -> Self {
        Self::start_with(3, &[]).await
    }

    /// Member 0 leads, and all others count.
    pub async fn start_with(member_count: usize, serve_arguments: &[&str]) -> Self {
        let mut group = Self::create_with_spares(member_count, 0);
        group.add_arguments(serve_arguments);
        group.start_members().await;
        group.ensure_leader(0).await;
        group
    }

    /// They take effect at each process's next start.
    pub fn add_arguments(&mut self, serve_arguments: &[impl ToString]) {
        for member in &mut self.members {
            member.serve_arguments.extend(serve_arguments.iter().map(ToString::to_string));
        }
    }

    /// From its next start, each process's clock is wrong by up to a day. `library_path` is that of `clock_offset.c`.
    pub fn skew_clocks(&mut self, library_path: &Path, random: &mut impl Rng) {
        for member in &mut self.members {
            let offset_s = random.random_range(-86_400..86_400).to_string();
            member.variables = vec![
                ("LD_PRELOAD", library_path.display().to_string().leak()),
                ("CLOCK_OFFSET_S", offset_s.leak()),
            ];
        }
    }

    pub async fn start_members(&mut self) {
        self.restart_members();
        self.wait_until_redundant().await;
    }

    /// Kills the initial members that run, and starts them all.
    pub fn restart_members(&mut self) {
        let members = &mut self.members[..self.member_count];
        members.iter_mut().for_each(|member| member.kill().unwrap());
        members.iter_mut().for_each(|member| member.start().unwrap());
    }

    /// Kills the member, and deletes its directory.
    pub fn lose_disk(&mut self, index: usize) {
        self.members[index].kill().unwrap();
        fs::remove_dir_all(&self.members[index].data_directory).unwrap();
    }

    /// Kills every member, and starts the directory of one as a single node, without TLS.
    pub fn serve_alone(&mut self, index: usize) -> Client {
        self.members.iter_mut().for_each(|member| member.kill().unwrap());
        let member = &mut self.members[index];
        CommandResult::from(member.build_command("accept-data-loss").output().unwrap()).assert_success();
        member.serve_arguments.clear();
        member.start().unwrap();
        Client::new(&member.get_endpoint(), build_client_options()).unwrap()
    }

    /// It follows the leader, and its requests wait for one.
    pub fn create_client(&self) -> Client {
        Client::new(&self.get_endpoint(), build_client_options()).unwrap()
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
        Vec::from_iter(self.members[..self.member_count].iter().map(LocalNode::get_endpoint)).join("+")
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

    /// Waits until a leader serves and all of its followers count.
    pub async fn wait_until_redundant(&self) {
        let is_redundant = async || {
            let (leader, mut follower_count) = (self.wait_for_leader().await, 0);
            for index in self.list_running_indexes() {
                follower_count += usize::from(self.get_state(index).await == Some(NodeState::Following));
            }
            follower_count + 1 == self.member_count
                && self.run_command(leader, &["members"]).stdout.matches("counting").count() + 1
                    == self.member_count
        };
        wait_until("all members are recovered", is_redundant).await;
    }

    pub async fn connect_to_leader(&self) -> Client {
        let endpoint = self.members[self.wait_for_leader().await].get_endpoint();
        let client = Client::new(&endpoint, build_client_options()).unwrap();
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
        client
    }

    /// Transfers the leadership, unless that member has it.
    pub async fn ensure_leader(&self, index: usize) {
        if self.wait_for_leader().await != index {
            self.transfer_leadership(index).await;
            self.wait_until_redundant().await;
        }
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
