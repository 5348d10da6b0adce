//! What `resolve --accept-data-loss` checks before the decision log forgets how far the stores had come.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use xalog_client::{AdminClient, Client, ClientOptions};
use xalog_coordinator::{Coordinator, CoordinatorOptions};
use xalog_engine::mirroring::ACCEPTED_LOSS_ORIGIN_UNIX_S;
use xalog_log::get_epoch_counter;
use xalog_proto::{GetTransactionResponse, HistoryPoint};

use crate::{
    commands::fleet_backup::{check_restored_cuts, describe_store},
    exit_status::ExitStatus,
};

/// Such a store would present its branches as evidence, although it may have lost their decisions.
fn has_unaccepted_loss(response: &GetTransactionResponse, point: &HistoryPoint) -> bool {
    match response.intact_history.iter().find(|own| own.incarnation == point.incarnation) {
        Some(own) => own.synced_position < point.synced_position,
        // An accepted loss covers the incarnations below its counter, and its time is one second after that.
        None => {
            ACCEPTED_LOSS_ORIGIN_UNIX_S + get_epoch_counter(point.incarnation) as i64 + 1
                >= response.loss_time_unix_s
        }
    }
}

/// Also fails if a store does not serve, and so cannot be checked.
pub async fn check_accepted_losses(
    directory: &Path,
    endpoints: &[String],
    options: &CoordinatorOptions,
    client_options: &ClientOptions,
    timeout: Duration,
) -> Result<()> {
    let store_ids = Coordinator::list_pinned_store_ids(directory, endpoints, options).await?;
    let points = Coordinator::list_logged_points(directory, &options.accepted_loss_stores).await?;
    let query_store = async |(endpoint, store_id): (&String, Option<[u8; 16]>)| {
        let options = ClientOptions { expected_store_id: store_id.map(Vec::from), ..client_options.clone() };
        Client::new(endpoint, options.clone())?.wait_until_ready(timeout).await?;
        describe_store(&AdminClient::new(endpoint, options)?).await
    };
    let responses = try_join_all(endpoints.iter().zip(store_ids).map(query_store)).await;
    let responses = responses.context("cannot check that every store serves the same cut")?;
    let stores = || endpoints.iter().map(String::as_str).zip(&responses);
    check_restored_cuts(stores().map(|(endpoint, (status, _))| (endpoint, status)), client_options).await?;
    let is_unlisted =
        |point: &&HistoryPoint| responses.iter().all(|(_, response)| response.store_id != point.store_id);
    if let Some(point) = points.iter().find(is_unlisted) {
        let store_id = hex::encode(&point.store_id);
        return Err(ExitStatus::Refused
            .with_message(format!("no endpoint serves store {store_id}, so its loss cannot be checked")));
    }
    for (endpoint, (_, response)) in stores() {
        if points
            .iter()
            .any(|point| point.store_id == response.store_id && has_unaccepted_loss(response, point))
        {
            return Err(ExitStatus::Refused.with_message(format!(
                "{endpoint} lacks records that this coordinator has seen, and has not accepted that loss; stop the \
                 node, and return to its current disk or run `xalog accept-data-loss`"
            )));
        }
    }
    Ok(())
}
