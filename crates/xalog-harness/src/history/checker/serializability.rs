//! Strict serializability: the dependencies and the real-time order of the committed transactions
//! form no cycle. Scans contribute the keys that they found absent, so a phantom closes a cycle too.

use std::collections::HashMap;

use petgraph::{
    algo::{astar, kosaraju_scc},
    graph::{DiGraph, NodeIndex},
    visit::EdgeRef,
};
use xalog_proto::Response;

use super::{
    Report, ViolationKind,
    accesses::Owner,
    branches::{Branches, State},
};
use crate::history::{History, Time};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dependency {
    WriteWrite,
    WriteRead,
    ReadWrite,
    RealTime,
}

/// A vertex is a transaction, named by one of its owners, or a point on the time line, which keeps
/// the number of real-time edges linear.
pub struct DependencyGraph {
    graph: DiGraph<Option<Owner>, Dependency>,
    vertices: HashMap<Owner, NodeIndex>,
}

/// Adds a path from each of `earlier` to each of `later` that starts after its end.
fn add_interval_order(
    graph: &mut DiGraph<Option<Owner>, Dependency>,
    mut earlier: Vec<(Time, Time, NodeIndex)>,
    later: &[(Time, Time, NodeIndex)],
    dependency: Dependency,
) {
    earlier.sort_by_key(|(_, ended_at, _)| *ended_at);
    let points: Vec<NodeIndex> = earlier.iter().map(|_| graph.add_node(None)).collect();
    for (index, (_, _, vertex)) in earlier.iter().enumerate() {
        graph.add_edge(*vertex, points[index], dependency);
        if let Some(next_point) = points.get(index + 1) {
            graph.add_edge(points[index], *next_point, Dependency::RealTime);
        }
    }
    for (started_at, _, vertex) in later {
        let ended_count = earlier.partition_point(|(_, ended_at, _)| ended_at < started_at);
        if ended_count > 0 {
            graph.add_edge(points[ended_count - 1], *vertex, Dependency::RealTime);
        }
    }
}

impl DependencyGraph {
    pub fn new(history: &History, branches: &Branches) -> Self {
        let (mut graph, mut vertices) = (DiGraph::new(), HashMap::new());
        let mut intervals: Vec<(Time, Time, NodeIndex)> = Vec::new();
        for indexes in branches.transactions.values() {
            let siblings = || indexes.iter().map(|index| &branches.all[*index]);
            let committed_at =
                siblings().filter(|branch| branch.is_committed()).map(|branch| branch.decided_at).min();
            let is_read_only = siblings().all(|branch| branch.outcome == Some(State::ReadOnly));
            let voted_at = siblings().map(|branch| branch.decided_at).max().filter(|_| is_read_only);
            let started_at =
                siblings().filter_map(|branch| branch.exchanges.first()).map(|first| first.sent_at).min();
            if let (Some(started_at), Some(ended_at)) = (started_at, committed_at.or(voted_at)) {
                let vertex = graph.add_node(Some(Owner::Branch(indexes[0])));
                vertices.extend(indexes.iter().map(|index| (Owner::Branch(*index), vertex)));
                intervals.push((started_at, ended_at, vertex));
            }
        }
        for read in
            history.exchanges.iter().filter(|exchange| matches!(exchange.response, Some(Response::Read(_))))
        {
            let vertex = graph.add_node(Some(Owner::Read(read.sent_at)));
            vertices.insert(Owner::Read(read.sent_at), vertex);
            intervals.push((read.sent_at, read.received_at, vertex));
        }

        add_interval_order(&mut graph, intervals.clone(), &intervals, Dependency::RealTime);
        Self { graph, vertices }
    }

    /// Does nothing unless both owners belong to committed transactions, and to different ones.
    pub fn add_dependency(&mut self, earlier: Option<Owner>, later: Option<Owner>, dependency: Dependency) {
        let find_vertex = |owner: Option<Owner>| self.vertices.get(&owner?).copied();
        if let (Some(earlier), Some(later)) = (find_vertex(earlier), find_vertex(later))
            && earlier != later
        {
            self.graph.add_edge(earlier, later, dependency);
        }
    }

    /// Each of `later` depends on each of `earlier` that ends before its start. Omits the uncommitted owners.
    pub fn add_ordered_dependencies(
        &mut self,
        earlier: &[(Time, Time, Owner)],
        later: &[(Time, Time, Owner)],
        dependency: Dependency,
    ) {
        let [earlier, later] = [earlier, later].map(|intervals| {
            let find_vertex = |&(start, end, owner)| Some((start, end, *self.vertices.get(&owner)?));
            intervals.iter().filter_map(find_vertex).collect::<Vec<_>>()
        });
        add_interval_order(&mut self.graph, earlier, &later, dependency);
    }

    pub fn check_acyclicity(&self, branches: &Branches, report: &mut Report) {
        let dependencies =
            self.graph.edge_weights().filter(|dependency| **dependency != Dependency::RealTime);
        report.add_count("dependencies between transactions", dependencies.count());
        for mut component in kosaraju_scc(&self.graph).into_iter().filter(|component| component.len() > 1) {
            component.sort();
            let edges = component.iter().flat_map(|vertex| self.graph.edges(*vertex));
            let closing_edge = edges
                .filter(|edge| component.binary_search(&edge.target()).is_ok())
                .min_by_key(|edge| *edge.weight() != Dependency::ReadWrite)
                .expect("a component of two or more vertices has an edge");
            let (_, cycle) = astar(
                &self.graph,
                closing_edge.target(),
                |vertex| vertex == closing_edge.source(),
                |edge| usize::from(self.graph[edge.target()].is_some()),
                |_| 0,
            )
            .expect("a component is strongly connected");
            let mut message = String::new();
            for (vertex, next) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
                if let (Some(owner), Some(edge)) = (self.graph[*vertex], self.graph.find_edge(*vertex, *next))
                {
                    message += &format!("{} -{:?}-> ", owner.format_name(branches), self.graph[edge]);
                }
            }
            report.add_violation(ViolationKind::DependencyCycle, [], message + "the first");
        }
    }
}
