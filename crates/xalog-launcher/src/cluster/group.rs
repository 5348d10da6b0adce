//! The `xalog serve --peer` processes that keep one store.

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, builder::RangedU64ValueParser};
use futures::future::join_all;
use tokio::runtime::Builder;
use xalog_client::{AdminClient, ClientOptions};
use xalog_proto::NodeState;

use super::{ClusterOptions, LocalNode};
use crate::process::run_command;

const MAX_VOTER_COUNT: usize = 5;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REDUNDANCY_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Args, Clone, Copy, Debug)]
pub struct GroupSize {
    /// Voters in each group
    #[arg(long = "voters", value_name = "COUNT", requires = "failover")]
    #[arg(default_value_t = Self::DEFAULT.voter_count, value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_VOTER_COUNT as u64))]
    pub voter_count: usize,
    /// Learners in each group
    #[arg(long = "learners", value_name = "COUNT", requires = "failover")]
    #[arg(default_value_t = Self::DEFAULT.learner_count, value_parser = RangedU64ValueParser::<usize>::from(0..=5))]
    pub learner_count: usize,
}

impl GroupSize {
    pub const DEFAULT: Self = Self { voter_count: 3, learner_count: 0 };

    pub fn count_members(self) -> usize {
        self.voter_count + self.learner_count
    }
}

pub struct LocalGroup {
    /// The voters, and then the learners.
    pub members: Vec<LocalNode>,
}

#[derive(Clone, Copy, Debug)]
pub struct MemberStatus {
    pub state: NodeState,
    pub is_recovered: bool,
    /// In this member's view, without the demoted voters.
    pub voter_count: usize,
}

impl MemberStatus {
    pub fn is_serving(self) -> bool {
        self.state == NodeState::Serving
    }
}

impl LocalGroup {
    /// Returns once every member serves or follows.
    pub fn start(options: &ClusterOptions, store_index: usize) -> Result<Self> {
        let create_member = |member_index| LocalNode::create_member(options, store_index, member_index);
        let mut members: Vec<LocalNode> =
            (0..options.group_size.count_members()).map(create_member).collect::<Result<_>>()?;
        if !members.iter().any(|member| member.data_directory.join("log").exists()) {
            members[0].create_store()?;
        }
        let addresses: Vec<String> = members.iter().map(LocalNode::get_endpoint).collect();
        let (voter_addresses, learner_addresses) = addresses.split_at(options.group_size.voter_count);
        for (member, address) in members.iter_mut().zip(&addresses) {
            member.set_member_addresses(address, voter_addresses);
            member.start()?;
        }
        members[0].add_learners(learner_addresses)?;
        let mut group = Self { members };
        group.wait_for_redundancy()?;
        Ok(group)
    }

    pub fn get_endpoint(&self) -> String {
        self.members.iter().map(LocalNode::get_endpoint).collect::<Vec<_>>().join("+")
    }

    /// See [`wait_for_redundancy`].
    pub fn wait_for_redundancy(&mut self) -> Result<usize> {
        wait_for_redundancy(self.members.iter_mut().collect())
    }
}

impl LocalNode {
    /// Member `j` of store `i` uses the directory of node `i` with the suffix `-member-j`, and the port
    /// `first_port + member_count * i + j`. A later run reuses the port, because the group has stored its addresses.
    pub fn create_member(options: &ClusterOptions, store_index: usize, member_index: usize) -> Result<Self> {
        let suffix = format!("-member-{member_index}");
        let mut directory = options.data_directories[store_index].clone().into_os_string();
        directory.push(&suffix);
        let port_index = store_index * options.group_size.count_members() + member_index;
        let name = format!("node-{store_index}{suffix}");
        let port_path = options.log_directory.join(format!("{name}.port"));
        if let Some(port) = fs::read_to_string(&port_path).ok().and_then(|text| text.parse().ok()) {
            let options = ClusterOptions { first_port: Some(port), ..options.clone() };
            return Self::reserve_port(&options, 0, &name, directory.into());
        }
        let member = Self::reserve_port(options, port_index, &name, directory.into())?;
        fs::write(&port_path, member.address.port().to_string())
            .with_context(|| format!("cannot write {port_path:?}"))?;
        Ok(member)
    }

    /// Returns once they have caught up with the group of this member.
    pub fn add_learners(&self, addresses: &[String]) -> Result<()> {
        addresses.iter().try_for_each(|address| self.run_command(&["add-member", "--learner", address]))
    }

    /// Runs `xalog` with `arguments` and this member's address.
    pub fn run_command(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(&self.executable);
        run_command(
            command.env_remove("XALOG_FLEET").args(arguments).args(["--endpoint", &self.get_endpoint()]),
        )
        .map(drop)
    }

    /// Takes effect at the next start. `addresses` may include `own_address`.
    pub fn set_member_addresses(&mut self, own_address: &str, addresses: &[String]) {
        self.serve_arguments
            .retain(|argument| !["--advertise=", "--peer="].iter().any(|flag| argument.starts_with(flag)));
        self.serve_arguments.push(format!("--advertise={own_address}"));
        let peers = addresses.iter().filter(|address| *address != own_address).take(MAX_VOTER_COUNT - 1);
        self.serve_arguments.extend(peers.map(|address| format!("--peer={address}")));
    }
}

/// Has `None` for a member that does not answer. Blocks, also inside a runtime.
pub fn read_member_statuses(addresses: &[String]) -> Result<Vec<Option<MemberStatus>>> {
    let read_status = async |address: &String| {
        let options = ClientOptions { request_timeout: STATUS_TIMEOUT, ..Default::default() };
        let status = AdminClient::new(address, options).ok()?.get_status().await.ok()?;
        Some(MemberStatus {
            state: status.state(),
            is_recovered: status.metrics.get("member_admitted") == Some(&1.0),
            voter_count: status.metrics.get("member_voters").map_or(0, |count| *count as usize),
        })
    };
    let read_statuses = || {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(join_all(addresses.iter().map(read_status))))
    };
    thread::scope(|scope| scope.spawn(read_statuses).join().expect("reading the statuses panicked"))
}

/// Returns the leader's index if every other member follows it. Admission is not enough: a demoted or joining voter
/// can be recovered, and the group cannot lose another disk until that one votes again.
fn find_redundant_leader(statuses: &[Option<MemberStatus>]) -> Option<usize> {
    let statuses: Vec<MemberStatus> = statuses.iter().copied().collect::<Option<_>>()?;
    let leader_index = statuses.iter().position(|status| status.is_serving())?;
    let is_current = |(index, status): (usize, &MemberStatus)| {
        status.is_recovered
            && (index == leader_index || status.state == NodeState::Following)
            // A member may not have learned of its demotion yet.
            && status.voter_count == statuses[leader_index].voter_count
    };
    statuses.iter().enumerate().all(is_current).then_some(leader_index)
}

/// Waits until one of `members` serves and all others follow it with their intended roles. Returns the leader's index.
pub fn wait_for_redundancy(mut members: Vec<&mut LocalNode>) -> Result<usize> {
    let addresses: Vec<String> = members.iter().map(|member| member.get_endpoint()).collect();
    let start_time = Instant::now();
    loop {
        members.iter_mut().try_for_each(|member| member.check_process())?;
        let statuses = read_member_statuses(&addresses)?;
        if let Some(leader_index) = find_redundant_leader(&statuses) {
            return Ok(leader_index);
        }
        ensure!(
            start_time.elapsed() < REDUNDANCY_TIMEOUT,
            "after {REDUNDANCY_TIMEOUT:?}, the members {addresses:?} have the statuses {statuses:?}"
        );
        thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use NodeState::{Following, Joining, Serving};

    use super::*;

    #[test]
    fn a_group_with_a_recovered_member_that_does_not_vote_is_not_redundant() {
        let find_leader = |members: [(NodeState, usize); 3]| {
            let create_status =
                |(state, voter_count)| Some(MemberStatus { state, is_recovered: true, voter_count });
            find_redundant_leader(&members.map(create_status))
        };
        assert_eq!(find_leader([(Following, 3), (Serving, 3), (Following, 3)]), Some(1));
        assert_eq!(find_leader([(Joining, 3), (Serving, 3), (Following, 3)]), None);
        assert_eq!(find_leader([(Following, 3), (Serving, 2), (Following, 2)]), None);
        assert_eq!(find_leader([(Serving, 3), (Serving, 3), (Following, 3)]), None);
    }
}
