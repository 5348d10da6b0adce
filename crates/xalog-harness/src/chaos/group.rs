//! The members of one store, with their volumes and the network between them.

use std::sync::Arc;

use anyhow::{Context, Result};
use xalog_launcher::cluster::{
    ClusterOptions, LocalNode,
    group::{GroupSize, wait_for_redundancy},
};

use super::{
    ChaosOptions, FaultKind,
    peer_network::{Flow, PeerNetwork},
    system::{ChaosNode, Crash, create_storage},
};
use crate::history::Recorder;

pub struct ChaosGroup {
    pub size: GroupSize,
    /// The voters, the learners, and a spare that is down until it replaces a member.
    pub nodes: Vec<ChaosNode>,
    /// By which `nodes` know each other.
    pub relay_addresses: Vec<String>,
    pub network: PeerNetwork,
}

impl ChaosGroup {
    pub fn start(
        options: &ChaosOptions,
        cluster: &ClusterOptions,
        store_index: usize,
        recorder: &Arc<Recorder>,
    ) -> Result<Self> {
        let mut group = Self {
            size: cluster.group_size,
            nodes: Vec::new(),
            relay_addresses: Vec::new(),
            network: PeerNetwork::default(),
        };
        for index in 0..=group.size.count_members() {
            let name = format!("node-{store_index}-member-{index}");
            let (directory, volume) =
                create_storage(options, &name, &[FaultKind::PowerLoss, FaultKind::DiskStall])?;
            let mut process = LocalNode::create_member(cluster, store_index, index)?;
            process.data_directory = directory;
            group.relay_addresses.push(group.network.start_relay(&process.get_endpoint())?);
            group.nodes.push(ChaosNode { process, volume, index: store_index, recorder: recorder.clone() });
        }
        group.nodes[0].process.create_store()?;
        group.start_members()?;
        group.nodes[0]
            .process
            .add_learners(&group.relay_addresses[group.size.voter_count..group.size.count_members()])?;
        Ok(group)
    }

    /// Includes the spare.
    pub fn list_client_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.process.get_endpoint()).collect()
    }

    pub fn start_member(&mut self, index: usize) -> Result<()> {
        let process = &mut self.nodes[index].process;
        process.set_member_addresses(
            &self.relay_addresses[index],
            &self.relay_addresses[..self.size.voter_count],
        );
        process.start()
    }

    pub fn start_members(&mut self) -> Result<()> {
        (0..self.size.count_members()).try_for_each(|index| self.start_member(index))
    }

    /// Only this certainly ends the active branches, because leadership can change at any moment.
    pub fn crash_members(&mut self, crash: Crash) -> Result<()> {
        self.nodes[1..self.size.count_members()].iter_mut().try_for_each(|node| node.end_process(crash))?;
        self.nodes[0].crash(crash)
    }

    /// Returns the leader's index.
    pub fn wait_for_redundancy(&mut self) -> Result<usize> {
        wait_for_redundancy(
            self.nodes[..self.size.count_members()].iter_mut().map(|node| &mut node.process).collect(),
        )
    }

    pub fn create_flow(&self, caller_index: usize, callee_index: usize, is_response: bool) -> Result<Flow> {
        let caller_process_id =
            self.nodes[caller_index].process.get_process_id().context("the member is down")?;
        Ok(Flow { caller_process_id, relay_address: self.relay_addresses[callee_index].clone(), is_response })
    }
}
