use anyhow::{Context, Result};
use clap::Args;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_cli::store_selection::Selection;
use xalog_log::format::get_max_format;
use xalog_replication::{control::MemberSummary, protocol::ControlRequest};

use super::{
    group::{POLL_INTERVAL, call_leader},
    members::GroupEndpoint,
};
use crate::{
    arguments::ConnectionArguments, exit_status::ExitStatus, fleet_summary::combine_failures,
    output::print_line,
};

/// Raise the stores' format to the newest one of their members' binaries, which ends the way back
///
/// --fleet covers every store, and changes none unless all members answer and run the new release. Otherwise --store is
/// one store, or --endpoint is any of its members. The stores keep serving. Afterwards the previous release refuses
/// their directories and new backups. The command may be repeated.
#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: Selection,
}

/// Returns the format.
async fn finalize_store(connection: &ConnectionArguments) -> Result<u32> {
    let (group, deadline) = (GroupEndpoint::new(connection), Instant::now() + connection.timeout);
    loop {
        // A leader may fail before another member has learned of the request, so each poll repeats it.
        let (_, list) = call_leader(&group, ControlRequest::FinalizeUpgrade(())).await?;
        let format = list.members.iter().filter_map(|member| member.max_format).fold(0, u32::max);
        match list.members.iter().find(|member| member.active_format != Some(format)) {
            None if format < get_max_format() => {
                return Err(ExitStatus::Refused.with_message(format!(
                    "the members' binaries support only format {format}, and this one supports {}; upgrade the members first",
                    get_max_format()
                )));
            }
            None => return Ok(format),
            Some(MemberSummary { address, .. }) if Instant::now() >= deadline => {
                let message = format!(
                    "{address} does not have format {format} yet; see `xalog members`, and repeat this command"
                );
                return Err(ExitStatus::Retryable.with_message(message));
            }
            Some(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// While one store cannot be finalized, the whole fleet keeps the way back.
async fn check_members_upgraded(connection: &ConnectionArguments) -> Result<()> {
    let (_, list) = call_leader(&GroupEndpoint::new(connection), ControlRequest::ListMembers(())).await?;
    list.members.iter().try_for_each(|MemberSummary { address, max_format, .. }| match max_format {
        None => Err(ExitStatus::Retryable.with_message(format!("{address} does not answer"))),
        Some(format) if *format < get_max_format() => Err(ExitStatus::Refused.with_message(format!(
            "{address} supports only format {format}, and this binary supports {}; upgrade it first",
            get_max_format()
        ))),
        Some(_) => Ok(()),
    })
}

pub async fn run(Arguments { selection }: Arguments) -> Result<()> {
    if selection.whole_fleet.is_none() {
        let format = finalize_store(&selection.connection).await?;
        return Ok(print_line(format_args!(
            "every member has format {format}, the newest that its binary supports"
        ))?);
    }
    let stores = selection.list_connections();
    let checks = join_all(stores.iter().map(check_members_upgraded)).await;
    combine_failures("not ready", &stores, checks).context("no store was changed")?;
    let formats =
        combine_failures("not finalized", &stores, join_all(stores.iter().map(finalize_store)).await)?;
    let (store_count, format) = (stores.len(), formats.into_iter().min().unwrap_or_default());
    Ok(print_line(format_args!("every member of {store_count} stores has format {format}"))?)
}
