//! What `resolve --accept-data-loss` checks before the decision log forgets how far the stores had come.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use xalog_client::{AdminClient, Client, ClientOptions};
use xalog_coordinator::{Coordinator, CoordinatorOptions, StoreKey};
use xalog_proto::{ErrorCode, GetStoreInfoRequest, HistoryPoint};

use crate::{
    commands::{fleet_backup::check_restored_cuts, status::check_group_timelines},
    exit_status::ExitStatus,
};

/// Such a store would present its branches as evidence, although it may have lost their decisions.
async fn has_unaccepted_loss(client: &Client, point: HistoryPoint) -> Result<bool> {
    let request =
        GetStoreInfoRequest { known_point: Some(point), skip_stale_mark: true, ..Default::default() };
    let Err(error) = client.get_store_info(request).await else { return Ok(false) };
    match error.get_node_error().filter(|refusal| refusal.code() == ErrorCode::StaleStore) {
        Some(refusal) => Ok(!refusal.is_loss_accepted),
        None => Err(error.into()),
    }
}

/// Also fails if a store does not serve, and so cannot be checked. Removes from `options.accepted_loss_stores` the
/// stores of a restored cut that the coordinator has never used, because `restore` prints the whole cut.
pub async fn check_accepted_losses(
    directory: &Path,
    endpoints: &[String],
    options: &mut CoordinatorOptions,
    client_options: &ClientOptions,
    timeout: Duration,
) -> Result<()> {
    let store_ids = Coordinator::list_pinned_store_ids(directory, endpoints, options).await?;
    let points = Coordinator::list_logged_points(directory, &options.accepted_loss_stores).await?;
    let query_store = async |(endpoint, store_id): (&String, Option<[u8; 16]>)| {
        let options = ClientOptions { expected_store_id: store_id.map(Vec::from), ..client_options.clone() };
        let client = Client::new(endpoint, options.clone())?;
        client.wait_until_ready(timeout).await?;
        AdminClient::new(endpoint, options)?.get_status().await.map(|status| (status, client))
    };
    let responses = try_join_all(endpoints.iter().zip(store_ids.iter().copied()).map(query_store)).await;
    let responses = responses.context("cannot check that every store serves the same cut")?;
    let member_checks = endpoints.iter().map(|endpoint| check_group_timelines(endpoint, client_options));
    for (silent_address, (status, _)) in try_join_all(member_checks).await?.into_iter().zip(&responses) {
        if let Some((address, point)) = silent_address.zip(status.point.as_ref())
            && status.timeline.as_ref().is_some_and(|timeline| timeline.get_current_id() == 0)
            && options.accepted_loss_stores.iter().any(|StoreKey(prefix)| point.store_id.starts_with(prefix))
        {
            return Err(ExitStatus::Refused.with_message(format!(
                "store {} serves without a restore or an accepted loss, which its unreachable member {address} may \
                 have; start that member, or omit the store from --accept-data-loss",
                hex::encode(&point.store_id)
            )));
        }
    }
    let stores = || endpoints.iter().map(String::as_str).zip(&responses);
    let nodes = stores().map(|(endpoint, (status, _))| (endpoint, status));
    let unchecked_node = nodes.clone().find(|(_, status)| status.timeline.is_none());
    check_restored_cuts(nodes, unchecked_node.map(|(endpoint, _)| endpoint), &[], client_options).await?;
    let statuses = responses.iter().filter_map(|(status, _)| status.timeline.as_ref());
    let cut_store_ids =
        statuses.flat_map(|status| &status.ancestry).flat_map(|timeline| &timeline.cut_store_ids);
    options.accepted_loss_stores.retain(|StoreKey(prefix)| {
        points.iter().any(|point| point.store_id.starts_with(prefix))
            || store_ids.iter().flatten().any(|store_id| store_id.starts_with(prefix))
            || !cut_store_ids.clone().any(|store_id| store_id.starts_with(prefix))
    });
    for point in points {
        let serves_store = |own: &HistoryPoint| own.store_id == point.store_id;
        let Some((endpoint, (_, client))) =
            stores().find(|(_, (status, _))| status.point.as_ref().is_some_and(serves_store))
        else {
            let store_id = hex::encode(&point.store_id);
            return Err(ExitStatus::Refused.with_message(format!(
                "no endpoint serves store {store_id}, so its loss cannot be checked"
            )));
        };
        if has_unaccepted_loss(client, point).await? {
            return Err(ExitStatus::Refused.with_message(format!(
                "{endpoint} lacks records that this coordinator has seen, and has not accepted that loss; stop the \
                 node, and return to its current disk or run `xalog accept-data-loss`"
            )));
        }
    }
    Ok(())
}
