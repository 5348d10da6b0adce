//! `status --safe-to-stop`.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use xalog_cli::store_selection::Selection;
use xalog_client::{AdminClient, split_endpoint};
use xalog_replication::control::VotingRole;

use super::members::{GroupEndpoint, require_one_address};
use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    fleet_summary::{combine_failures, get_host},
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

/// `host` is a host, or one member's address.
fn is_on_host(address: &str, host: &str) -> bool {
    [address, get_host(address)].iter().any(|own| own.eq_ignore_ascii_case(host.trim()))
}

/// Asks the store too, because the fleet file may lack a voter.
async fn list_members_on_hosts(
    connection: &ConnectionArguments,
    hosts: &[String],
) -> Result<BTreeSet<String>> {
    let mut addresses = BTreeSet::from_iter(split_endpoint(&connection.endpoint).map(str::to_lowercase));
    let (_, list) = GroupEndpoint::new(connection).list_members().await?;
    let voters = list.members.iter().filter(|member| member.role() != VotingRole::Learner);
    addresses.extend(voters.map(|member| member.address.to_lowercase()));
    addresses.retain(|address| hosts.iter().any(|host| is_on_host(address, host)));
    Ok(addresses)
}

/// A member answers only for its own stop, so two of one store are refused.
async fn check_hosts(stores: &[ConnectionArguments], hosts: &[String]) -> Result<()> {
    let selections = join_all(stores.iter().map(|store| list_members_on_hosts(store, hosts))).await;
    let selections = combine_failures("members unknown", stores, selections)?;
    let has_member = |host: &&String| selections.iter().flatten().any(|address| is_on_host(address, host));
    if let Some(host) = hosts.iter().find(|host| !has_member(host)) {
        let message = format!("--hosts has {host:?}, which is the host or the address of no voter");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    let check_store = async |(store, addresses): (_, &BTreeSet<String>)| match &Vec::from_iter(addresses)[..]
    {
        [] => Ok(()),
        [address] => check_member(store, address).await,
        [first, second, ..] => Err(ExitStatus::Refused
            .with_message(format!("{first} and {second} would stop together; stop one at a time"))),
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
