//! The status of the stores of a fleet file.

use std::io;

use serde_json::Value;
use xalog_client::ClientError;
use xalog_proto::{NodeState, NodeStatus};

use super::{
    describe_old_format, find_exit_status, find_store_exit_status, format_bytes, format_result_json,
    format_row, get_metric, list_problems,
};
use crate::{
    arguments::ConnectionArguments,
    fleet_summary::{MemberReport, StoreReport, format_counts, get_host, print_summary},
    output::{format_duration_ms, print_line},
};

/// A resolver has finished a one-sync transaction long before.
const MAX_IN_DOUBT_AGE_S: f64 = 10.0;

pub struct StoreStatus<'a> {
    name: &'a str,
    addresses: &'a [String],
    results: &'a [Result<NodeStatus, ClientError>],
}

/// Each of `stores` has the next `member_counts` of `addresses` and `results`.
pub fn group_by_store<'a>(
    stores: &'a [ConnectionArguments],
    member_counts: &[usize],
    addresses: &'a [String],
    results: &'a [Result<NodeStatus, ClientError>],
) -> Vec<StoreStatus<'a>> {
    let mut end = 0;
    let create_status = |(store, member_count): (&'a ConnectionArguments, &usize)| {
        let range = end..end + member_count;
        end = range.end;
        let name = store.get_store_name().unwrap_or_default();
        StoreStatus { name, addresses: &addresses[range.clone()], results: &results[range] }
    };
    stores.iter().zip(member_counts).map(create_status).collect()
}

impl StoreStatus<'_> {
    fn list_members(&self) -> impl Iterator<Item = (&String, &Result<NodeStatus, ClientError>)> {
        self.addresses.iter().zip(self.results)
    }

    fn build_report(&self) -> StoreReport<10> {
        let has_failed_member = self.results.iter().any(|result| find_exit_status(result).is_some());
        let create_report = |(address, result): (&String, &Result<NodeStatus, _>)| {
            let has_problem = |status| {
                // A failed follower has its own row, and says nothing about the leader's host.
                let explained_count =
                    usize::from(has_failed_member && get_metric(status, "failing_mirrors") > 0.0);
                list_problems(status).len() > explained_count
                    || get_metric(status, "oldest_in_doubt_age_seconds") >= MAX_IN_DOUBT_AGE_S
            };
            let mut row = format_row(address, result);
            let state = row[1].clone();
            // The name takes the column of the ID, and comes first.
            row[2] = self.name.into();
            row[..3].rotate_right(1);
            let needs_attention =
                find_exit_status(result).is_some() || result.as_ref().is_ok_and(has_problem);
            MemberReport { address: address.clone(), state, needs_attention, row }
        };
        let is_serving = find_store_exit_status(self.results).is_none();
        StoreReport { is_serving, members: self.list_members().map(create_report).collect() }
    }
}

fn list_totals(stores: &[StoreStatus]) -> Vec<String> {
    let members = stores.iter().flat_map(StoreStatus::list_members);
    let members =
        Vec::from_iter(members.filter_map(|(address, result)| Some((address, result.as_ref().ok()?))));
    let leaders = || members.iter().filter(|(_, status)| status.state() == NodeState::Serving);
    if leaders().next().is_none() {
        return Vec::new();
    }
    let list_values = |name| leaders().map(move |(_, status)| get_metric(status, name));
    let oldest_age = list_values("oldest_in_doubt_age_seconds").fold(0.0, f64::max);
    let [active_count, in_doubt_count, live_size, log_size] =
        ["active_branches", "in_doubt_branches", "live_bytes", "log_bytes"]
            .map(|name| list_values(name).sum::<f64>());
    let oldest = (in_doubt_count > 0.0)
        .then(|| format!(", the oldest for {}", format_duration_ms((oldest_age * 1000.0) as u64)));
    let volumes = members.iter().filter_map(|(address, status)| {
        Some((*status.metrics.get("volume_available_bytes")? as u64, address))
    });
    let fullest = volumes
        .min()
        .map(|(size, address)| format!("; least free: {} on {address}", format_bytes(size as f64)));
    let old_formats = format_counts(
        leaders().filter_map(|(_, status)| Some(format!("in {}", describe_old_format(status)?))),
    );
    let mut lines = vec![
        format!(
            "leaders: {}",
            format_counts(leaders().map(|(address, _)| format!("on {}", get_host(address))))
        ),
        format!("branches: {active_count} active, {in_doubt_count} in doubt{}", oldest.unwrap_or_default()),
        format!(
            "size: {} live, {} of log{}",
            format_bytes(live_size),
            format_bytes(log_size),
            fullest.unwrap_or_default()
        ),
        format!(
            "versions: {}",
            format_counts(members.iter().map(|(_, status)| format!("of {}", status.version)))
        ),
    ];
    if !old_formats.is_empty() {
        lines[3] += &format!("; stores: {old_formats}");
    }
    lines
}

pub fn print_fleet(stores: &[StoreStatus], is_json: bool, shows_all: bool) -> io::Result<()> {
    if is_json {
        return print_line(Value::from_iter(stores.iter().flat_map(|store| {
            store.list_members().map(|(address, result)| {
                let mut object = format_result_json(address, result);
                object["store"] = store.name.into();
                object
            })
        })));
    }
    let header =
        ["STORE", "ENDPOINT", "STATE", "ACTIVE", "IN_DOUBT", "OLDEST", "LOG", "LIVE", "FREE", "NOTES"];
    print_summary(
        stores.iter().map(StoreStatus::build_report).collect(),
        &list_totals(stores),
        header,
        shows_all,
    )
}
