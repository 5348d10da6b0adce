//! `status --safe-to-stop`.

use std::{collections::BTreeSet, net::IpAddr};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tokio::net::lookup_host;
use xalog_cli::store_selection::Selection;
use xalog_client::{AdminClient, split_endpoint};
use xalog_fleet::check_address;
use xalog_replication::control::VotingRole;

use super::members::{GroupEndpoint, require_one_address};
use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    fleet_summary::combine_failures,
    output::{escape_bytes, print_line},
};

async fn check_member(connection: &ConnectionArguments, address: &str) -> Result<()> {
    let reason = AdminClient::new(address, connection.build_client_options()?)?.fetch_stop_blocker().await?;
    if reason.is_empty() {
        return Ok(());
    }
    let reason = escape_bytes(reason.as_bytes());
    Err(ExitStatus::Retryable.with_message(format!("{address} is not safe to stop: {reason}")))
}

/// A machine or one member. The fleet file, the groups and `--hosts` may each have another name for it.
struct Location {
    text: String,
    host: String,
    /// `None` for a whole machine.
    port: Option<String>,
    /// Empty if `host` does not resolve here, like a name that only the members know.
    ip_addresses: BTreeSet<IpAddr>,
}

impl Location {
    /// `text` is `HOST` or `HOST:PORT`.
    async fn resolve_text(text: &str) -> Self {
        let text = text.trim();
        let (host, port) = match text.rsplit_once(':').filter(|_| check_address(text).is_ok()) {
            Some((host, port)) => (host, Some(port.into())),
            None => (text, None),
        };
        let host = host.trim_matches(['[', ']']).to_lowercase();
        let sockets = lookup_host((&host[..], 0)).await.into_iter().flatten();
        let ip_addresses = sockets.map(|socket| socket.ip()).collect();
        Self { text: text.into(), host, port, ip_addresses }
    }

    fn contains_member(&self, member: &Self) -> bool {
        (self.host == member.host || !self.ip_addresses.is_disjoint(&member.ip_addresses))
            && (self.port.is_none() || self.port == member.port)
    }
}

/// Asks the store too, because the fleet file may lack a voter.
async fn list_members_on_hosts(
    connection: &ConnectionArguments,
    hosts: &[Location],
) -> Result<Vec<Location>> {
    let (_, list) = GroupEndpoint::new(connection).list_members().await?;
    let voters = list.members.iter().filter(|member| member.role() != VotingRole::Learner);
    let is_on_hosts = |member: &Location| hosts.iter().any(|host| host.contains_member(member));
    let mut members = join_all(voters.map(|member| Location::resolve_text(&member.address))).await;
    members.retain(is_on_hosts);
    // Only the file's addresses can be aliases. Two voters are never one member, however their names resolve.
    for listed in join_all(split_endpoint(&connection.endpoint).map(Location::resolve_text)).await {
        if is_on_hosts(&listed) && !members.iter().any(|member| member.contains_member(&listed)) {
            members.push(listed);
        }
    }
    Ok(members)
}

/// A member answers only for its own stop, so two of one store are refused.
async fn check_hosts(stores: &[ConnectionArguments], hosts: &[String]) -> Result<()> {
    let locations = join_all(hosts.iter().map(|host| Location::resolve_text(host))).await;
    let selections = join_all(stores.iter().map(|store| list_members_on_hosts(store, &locations))).await;
    let selections = combine_failures("members unknown", stores, selections)?;
    let has_member =
        |host: &&Location| selections.iter().flatten().any(|member| host.contains_member(member));
    if let Some(Location { text, .. }) = locations.iter().find(|host| !has_member(host)) {
        let message = format!("--hosts has {text:?}, which is the host or the address of no voter");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    let check_store = async |(store, members): (_, &Vec<Location>)| match &members[..] {
        [] => Ok(()),
        [member] => check_member(store, &member.text).await,
        [first, second, ..] => Err(ExitStatus::Refused.with_message(format!(
            "{} and {} would stop together; stop one at a time",
            first.text, second.text
        ))),
    };
    combine_failures(
        "not safe to stop",
        stores,
        join_all(stores.iter().zip(&selections).map(check_store)).await,
    )?;
    let member_count = selections.iter().flatten().count();
    Ok(print_line(format_args!(
        "the {member_count} members on {} are safe to stop together",
        hosts.join(",")
    ))?)
}

/// With `has_endpoint`, the selection is by address.
pub async fn check_safe_to_stop(selection: &Selection, has_endpoint: bool, hosts: &[String]) -> Result<()> {
    let stores = selection.list_connections();
    if !hosts.is_empty() {
        return check_hosts(&stores, hosts).await;
    }
    if has_endpoint {
        let address = require_one_address(&selection.connection, "--safe-to-stop")?;
        check_member(&selection.connection, address).await?;
        return Ok(print_line(format_args!("{address} is safe to stop"))?);
    }
    let check_store = async |store: &ConnectionArguments| {
        try_join_all(split_endpoint(&store.endpoint).map(|address| check_member(store, address))).await
    };
    combine_failures("not safe to stop", &stores, join_all(stores.iter().map(check_store)).await)?;
    Ok(print_line(format_args!("any one member of each of {} stores is safe to stop", stores.len()))?)
}
