//! Three `xalog serve --peer` processes that keep one store.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::runtime::Builder;
use xalog_client::{AdminClient, ClientOptions};
use xalog_proto::NodeState;

use super::{ClusterOptions, LocalNode};

pub const MEMBER_COUNT: usize = 3;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REDUNDANCY_TIMEOUT: Duration = Duration::from_secs(90);

pub struct LocalGroup {
    pub members: Vec<LocalNode>,
}

#[derive(Clone, Copy, Debug)]
pub struct MemberStatus {
    pub state: NodeState,
    pub is_admitted: bool,
}

impl MemberStatus {
    pub fn is_serving(self) -> bool {
        self.state == NodeState::Serving
    }
}

impl LocalGroup {
    /// Returns once every member is admitted.
    pub fn start(options: &ClusterOptions, store_index: usize) -> Result<Self> {
        let create_member = |member_index| LocalNode::create_member(options, store_index, member_index);
        let mut members: Vec<LocalNode> = (0..MEMBER_COUNT).map(create_member).collect::<Result<_>>()?;
        if !members.iter().any(|member| member.data_directory.join("log").exists()) {
            members[0].create_store()?;
        }
        let addresses: Vec<String> = members.iter().map(LocalNode::get_endpoint).collect();
        for (member, address) in members.iter_mut().zip(&addresses) {
            member.set_member_addresses(address, &addresses);
            member.start()?;
        }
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
    /// `first_port + 3 i + j`. A later run reuses the port, because the group has stored its addresses.
    pub fn create_member(options: &ClusterOptions, store_index: usize, member_index: usize) -> Result<Self> {
        let suffix = format!("-member-{member_index}");
        let mut directory = options.data_directories[store_index].clone().into_os_string();
        directory.push(&suffix);
        let port_index = store_index * MEMBER_COUNT + member_index;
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

    /// Takes effect at the next start. `addresses` may include `own_address`.
    pub fn set_member_addresses(&mut self, own_address: &str, addresses: &[String]) {
        self.serve_arguments
            .retain(|argument| !["--advertise=", "--peer="].iter().any(|flag| argument.starts_with(flag)));
        self.serve_arguments.push(format!("--advertise={own_address}"));
        let peers = addresses.iter().filter(|address| *address != own_address);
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
            is_admitted: status.metrics.get("member_admitted") == Some(&1.0),
        })
    };
    let read_statuses = || {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(join_all(addresses.iter().map(read_status))))
    };
    thread::scope(|scope| scope.spawn(read_statuses).join().expect("reading the statuses panicked"))
}

/// Waits until all `members` are admitted and exactly one serves, and returns the index of that one.
pub fn wait_for_redundancy(mut members: Vec<&mut LocalNode>) -> Result<usize> {
    let addresses: Vec<String> = members.iter().map(|member| member.get_endpoint()).collect();
    let start_time = Instant::now();
    loop {
        members.iter_mut().try_for_each(|member| member.check_process())?;
        let statuses = read_member_statuses(&addresses)?;
        let is_serving = |index: &usize| statuses[*index].is_some_and(MemberStatus::is_serving);
        if let [leader_index] = (0..statuses.len()).filter(is_serving).collect::<Vec<_>>()[..]
            && statuses.iter().all(|status| status.is_some_and(|status| status.is_admitted))
        {
            return Ok(leader_index);
        }
        ensure!(
            start_time.elapsed() < REDUNDANCY_TIMEOUT,
            "after {REDUNDANCY_TIMEOUT:?}, the members {addresses:?} have the statuses {statuses:?}"
        );
        thread::sleep(POLL_INTERVAL);
    }
}
