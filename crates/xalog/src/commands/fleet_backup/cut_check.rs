//! Runs the check of [`xalog_backup::plan_fleet_check`] against the nodes.

use anyhow::{Context, Result};
use futures::future::join_all;
use xalog_backup::{CheckedStore, PlannedRecord, build_confirmation, plan_fleet_check};
use xalog_client::{AdminClient, ClientError, ClientOptions};
use xalog_proto::{GetTransactionResponse, NodeStatus, RecordTimelinesRequest, TimelineStatus, Xid};

use crate::{exit_status::ExitStatus, output::escape_bytes};

/// The response for any XID describes the store's history and its clock.
pub async fn describe_store(
    client: &AdminClient,
) -> Result<(NodeStatus, GetTransactionResponse), ClientError> {
    let xid = Xid { global_transaction_id: vec![0], ..Xid::default() };
    Ok((client.get_status().await?, client.get_transaction(xid).await?))
}

async fn record_timelines(
    store: &CheckedStore,
    is_format_3: bool,
    request: RecordTimelinesRequest,
    options: &ClientOptions,
) -> Result<TimelineStatus> {
    let options = ClientOptions { expected_store_id: Some(store.store_id.clone()), ..options.clone() };
    let client = AdminClient::new(&store.endpoint, options)?;
    let result = match is_format_3 {
        true => client.record_format_3_timelines(request).await,
        false => client.record_timelines(request).await,
    };
    result.with_context(|| {
        format!("{} has not logged the fleet's timelines; repeat this command as an operator", store.endpoint)
    })
}

async fn send_records(
    stores: &[CheckedStore],
    format_3_flags: &[bool],
    records: &[PlannedRecord],
    options: &ClientOptions,
) -> Result<()> {
    let send_request = |record: &PlannedRecord, request| {
        record_timelines(&stores[record.store_index], format_3_flags[record.store_index], request, options)
    };
    let results = join_all(records.iter().map(|record| send_request(record, record.request.clone()))).await;
    let statuses = results.into_iter().collect::<Result<Vec<_>>>()?;
    let unconfirmed = records.iter().zip(statuses).filter(|(record, _)| record.needs_confirmation);
    let results =
        join_all(unconfirmed.map(|(record, status)| send_request(record, build_confirmation(status)))).await;
    results.into_iter().try_for_each(|result| result.map(drop))
}

/// Fails unless the stores of each cut match, and may vote afterwards. Tells each store the others' timelines.
///
/// `unchecked_endpoint` is a listed store of which `nodes` has no leader. No restored store is confirmed without it.
pub async fn check_restored_cuts<'a>(
    nodes: impl Iterator<Item = (&'a str, &'a NodeStatus)>,
    unchecked_endpoint: Option<&str>,
    waived_ids: &[[u8; 16]],
    options: &ClientOptions,
) -> Result<()> {
    let create_store = |(endpoint, status): (&str, &NodeStatus)| {
        let point = status.point.as_ref()?;
        let (store_id, last_sequence) = (point.store_id.clone(), point.synced_position);
        let store = CheckedStore {
            endpoint: endpoint.into(),
            store_id,
            status: status.timeline.clone()?,
            last_sequence,
        };
        Some((store, !status.metrics.contains_key("max_format")))
    };
    let (stores, format_3_flags): (Vec<_>, Vec<_>) = nodes.filter_map(create_store).unzip();
    let waived_ids: Vec<Vec<u8>> = waived_ids.iter().map(Vec::from).collect();
    let timelines = stores.iter().flat_map(|store| &store.status.ancestry);
    let is_listed = |id: &Vec<u8>| stores.iter().any(|store| store.store_id == *id);
    let may_be_waived = |id: &Vec<u8>| {
        timelines
            .clone()
            .any(|own| own.cut_store_ids.contains(id) || (!own.cut_id.is_empty() && is_listed(id)))
    };
    if let Some(store_id) = waived_ids.iter().find(|id| !may_be_waived(id)) {
        let message = format!(
            "--waive-store {}: no serving store was restored from a cut with it",
            hex::encode(store_id)
        );
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    let mut plan = plan_fleet_check(&stores, &waived_ids).map_err(|difference| {
        let message = format!(
            "{difference}, so their transactions may be split; restore both from one backup with the same flags, \
             remove a store that the backup lacks, or accept that with `xalog status --waive-store`, as docs/backup.md describes"
        );
        ExitStatus::DamagedStore.with_message(escape_bytes(message.as_bytes()))
    })?;
    let unchecked_endpoint = unchecked_endpoint.filter(|_| plan.remove_confirmations());
    if let Err(error) = send_records(&stores, &format_3_flags, &plan.records, options).await {
        if !waived_ids.is_empty() || plan.records.iter().any(|record| record.needs_confirmation) {
            return Err(error);
        }
        // Without the record, a lookup may only lack the evidence for a decision.
        eprintln!("warning: {}", escape_bytes(format!("{error:#}").as_bytes()));
    }
    if let Some(endpoint) = unchecked_endpoint {
        return Err(ExitStatus::Refused.with_message(format!(
            "a restored store refuses votes and commits until it is checked together with the leader of {}; \
             list the members of each group as one endpoint, joined by `+`",
            escape_bytes(endpoint.as_bytes())
        )));
    }
    if !plan.missing_store_ids.is_empty() {
        return Err(ExitStatus::Refused.with_message(format!(
            "a restored store refuses votes and commits until it is checked together with {}; pass every store to \
             `xalog status --endpoints`, with --waive-store for one that is lost. First upgrade any store of a release \
             before 0.3.0",
            Vec::from_iter(plan.missing_store_ids.iter().map(|id| format!("store {}", hex::encode(id)))).join(" and ")
        )));
    }
    Ok(())
}
