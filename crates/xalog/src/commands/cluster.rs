use std::{
    env,
    io::{self, Write},
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use serde_json::json;
use xalog_fleet::{FleetStore, edit_fleet_file};
use xalog_launcher::{
    cluster::{ClusterOptions, LocalCluster, LocalNode, group::GroupSize},
    command_line::{NodeArguments, register_stop_signals},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Start several nodes on this machine and stay up until Ctrl-C
///
/// It writes their fleet file, DIRECTORY/fleet.toml, in which node I is the store node-I.
#[derive(Args)]
pub struct Arguments {
    /// The number of node processes
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// Node I keeps its data in DIRECTORY/node-I and its messages in DIRECTORY/node-I.log
    #[arg(long)]
    directory: PathBuf,
    /// Node I listens on loopback port PORT + I, or member J of its N on PORT + N I + J [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    first_port: Option<u16>,
    /// Make each node a group with automatic failover
    #[arg(long)]
    failover: bool,
    #[command(flatten)]
    group_size: GroupSize,
    /// Print the nodes as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node_arguments: NodeArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let options = arguments.node_arguments.build_cluster_options(
        &env::current_exe()?,
        &arguments.directory,
        arguments.nodes.into(),
    );
    super::block_on(async {
        let stop_signal = register_stop_signals()?;
        let mut cluster = LocalCluster::start(&ClusterOptions {
            first_port: arguments.first_port,
            has_failover: arguments.failover,
            group_size: arguments.group_size,
            ..options
        })?;
        let fleet_path = path::absolute(arguments.directory.join("fleet.toml"))?;
        write_fleet_file(&cluster, arguments.group_size.voter_count, &fleet_path)?;
        print_nodes(&cluster, &fleet_path, arguments.json)?;
        tokio::select! {
            () = stop_signal => cluster.stop(),
            result = report_exits(&mut cluster) => result,
        }
    })
}

/// An earlier run may have had other ports or stores.
fn write_fleet_file(cluster: &LocalCluster, voter_count: usize, path: &Path) -> Result<()> {
    let voter_sets =
        cluster.nodes.chunks(1).chain(cluster.groups.iter().map(|group| &group.members[..voter_count]));
    let create_store = |(index, voters): (usize, &[LocalNode])| {
        let id = voters
            .iter()
            .find_map(LocalNode::read_store_id)
            .with_context(|| format!("node {index} has no store ID"))?;
        Ok(FleetStore {
            name: format!("node-{index}"),
            id: id.0,
            addresses: voters.iter().map(LocalNode::get_endpoint).collect(),
        })
    };
    let stores = voter_sets.enumerate().map(create_store).collect::<Result<Vec<_>>>()?;
    Ok(edit_fleet_file(path, |editor| {
        editor.remove_all_stores();
        stores.iter().try_for_each(|store| editor.put_store(store))
    })?)
}

fn describe_process(node: &LocalNode) -> String {
    let process_id = node.get_process_id().unwrap_or_default();
    format!("{}  process {process_id}  {:?}", node.get_endpoint(), node.data_directory)
}

fn print_nodes(cluster: &LocalCluster, fleet_path: &Path, is_json: bool) -> io::Result<()> {
    let (endpoints, process_ids) = (cluster.get_endpoints(), cluster.get_process_ids());
    let mut output = io::stdout();
    if is_json {
        return writeln!(
            output,
            "{}",
            json!({ "endpoints": endpoints, "process_ids": process_ids, "fleet_file": fleet_path.to_string_lossy() })
        );
    }
    for (index, node) in cluster.nodes.iter().enumerate() {
        writeln!(output, "node {index:<3} {}", describe_process(node))?;
    }
    for (index, group) in cluster.groups.iter().enumerate() {
        writeln!(output, "node {index}")?;
        group
            .members
            .iter()
            .try_for_each(|member| writeln!(output, "  member {}", describe_process(member)))?;
    }
    writeln!(output, "fleet file: {fleet_path:?}")?;
    writeln!(output, "endpoints: {}", endpoints.join(","))
}

/// A node that exits stays down, so that a user can kill one and start it again by hand.
async fn report_exits(cluster: &mut LocalCluster) -> Result<()> {
    loop {
        for error in cluster.list_processes().filter_map(|node| node.check_process().err()) {
            eprintln!("{error:#}");
        }
        ensure!(!cluster.get_process_ids().is_empty(), "every node has exited");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
