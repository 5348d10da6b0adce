//! Checks every row and counter of a restored fleet.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use xalog_client::{Client, operation};
use xalog_proto::ReadRequest;

use super::load::{Booking, COUNTER_PREFIX, ROW_PREFIX, connect_clients};

#[derive(Clone, Copy, Default)]
struct ClientRows {
    row_count: usize,
    /// One more than the highest booking number.
    booking_count: u32,
}

/// Checks that the node has only rows that belong to it, and that its counters count them.
async fn audit_node(
    client: Client,
    node_index: usize,
    node_count: usize,
    client_count: usize,
) -> Result<Vec<ClientRows>> {
    let in_doubt_count = client.recover_all().await?.branches.len();
    ensure!(in_doubt_count == 0, "node {node_index} has {in_doubt_count} branches in doubt");
    let mut client_rows = vec![ClientRows::default(); client_count];
    let (mut counter_differences, mut start_key) = (BTreeMap::<Vec<u8>, i64>::new(), Some(Vec::new()));
    while let Some(key) = start_key {
        let request = ReadRequest { operations: vec![operation::scan(key, [], 0)], lock_timeout_ms: None };
        let page = client.read(request).await?.results.remove(0);
        for row in &page.rows {
            if row.key.first() == Some(&COUNTER_PREFIX) {
                *counter_differences.entry(row.key.to_vec()).or_default() +=
                    i64::from_be_bytes(row.value[..].try_into()?);
                continue;
            }
            let describe_row =
                || format!("node {node_index} has the unexpected row 0x{}", hex::encode(&row.key));
            let id = u64::from_be_bytes(
                row.key.strip_prefix(&[ROW_PREFIX]).with_context(describe_row)?.try_into()?,
            );
            let (client_index, number) = ((id >> 32) as u32, id as u32);
            let booking = Booking::new(client_index, number, node_count);
            ensure!(
                booking.node_indexes.contains(&node_index) && row.value == booking.build_value(),
                describe_row()
            );
            *counter_differences.entry(booking.counter_key.into()).or_default() -= 1;
            let rows = client_rows.get_mut(client_index as usize).with_context(describe_row)?;
            *rows = ClientRows { row_count: rows.row_count + 1, booking_count: number + 1 };
        }
        start_key = page.resume_key;
    }
    counter_differences.retain(|_, difference| *difference != 0);
    ensure!(
        counter_differences.is_empty(),
        "the counters of node {node_index} are off by {counter_differences:?}"
    );
    Ok(client_rows)
}

/// Checks that the fleet holds exactly each client's first bookings, whole: at least `min_counts` of them, and
/// at most `max_counts` and the one in flight. Returns their total.
#[tokio::main]
pub async fn audit_fleet(endpoints: &[String], min_counts: &[u32], max_counts: &[u32]) -> Result<u64> {
    let node_count = endpoints.len();
    let clients = connect_clients(endpoints)?.into_iter().enumerate();
    let tasks =
        clients.map(|(index, client)| tokio::spawn(audit_node(client, index, node_count, min_counts.len())));
    let nodes = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;
    let mut total_count = 0;
    for (client_index, (&min_count, &max_count)) in min_counts.iter().zip(max_counts).enumerate() {
        let booking_count = nodes.iter().map(|node| node[client_index].booking_count).max().unwrap_or(0);
        let row_count: usize = nodes.iter().map(|node| node[client_index].row_count).sum();
        let count_rows = |number| Booking::new(client_index as u32, number, node_count).node_indexes.len();
        let expected_row_count: usize = (0..booking_count).map(count_rows).sum();
        ensure!(
            row_count == expected_row_count,
            "the first {booking_count} bookings of client {client_index} have {row_count} of their {expected_row_count} rows"
        );
        ensure!(
            (min_count..=max_count + 1).contains(&booking_count),
            "client {client_index} has {booking_count} bookings, but had {min_count} before the backup and {max_count} after it"
        );
        total_count += u64::from(booking_count);
    }
    Ok(total_count)
}
