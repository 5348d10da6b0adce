//! Ranks and prints the diagnostics of a fleet.

use std::{cmp::Reverse, io, time::SystemTime};

use serde_json::{Value, json};
use xalog_proto::{ContendedKey, Diagnostics, MemberDiagnostics, compute_contention_weight};
use xalog_replication::control::MemberPhase;

use crate::{
    fleet::FleetResults,
    output::{escape_bytes, insert_json_bytes, print_line, print_table},
    records,
};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const MAX_PRINTED_KEY_LENGTH: usize = 64;
const MEMBER_HEADER: [&str; 9] =
    ["MEMBER", "STATE", "SYNC_MS", "NETWORK_MS", "CPU_MS", "LAG", "SLOW/S", "MOSTLY", "LIMITS"];
const KEY_HEADER: [&str; 8] = [
    "KEY",
    "STORE",
    "WAITS/S",
    "MEAN_WAIT_MS",
    "CONFLICTS/S",
    "WAITING_CLIENT",
    "BLOCKING_CLIENT",
    "BLOCKING_XID",
];

/// A member or a key, with its store's endpoint and answer.
struct Row<'a, T> {
    endpoint: &'a str,
    store: &'a Diagnostics,
    item: &'a T,
}

fn convert_to_ms(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

fn escape_text(text: &str) -> String {
    escape_bytes(text.as_bytes())
}

impl<T> Row<'_, T> {
    /// The stores' windows differ in length.
    fn compute_rate(&self, count: u64) -> f64 {
        count as f64 * 1000.0 / self.store.window_ms.max(1) as f64
    }
}

impl Row<'_, MemberDiagnostics> {
    /// A single node that listens on a wildcard address knows no address of its own.
    fn get_address(&self) -> &str {
        if self.store.members.len() == 1 { self.endpoint } else { &self.item.address }
    }

    /// Whether the store's requests and limits are this member's.
    fn is_answering_leader(&self) -> bool {
        self.store.is_from_leader && self.item.state == MemberPhase::Leading.get_name()
    }

    fn compute_rank(&self) -> impl Ord + use<> {
        let member = self.item;
        let has_trouble = self.is_answering_leader()
            && (self.store.slow_request_count > 0 || !self.store.limits.is_empty());
        let delay_us = [member.sync_delay_us, member.network_delay_us, member.scheduling_delay_us];
        let is_unreachable = member.state == MemberPhase::Unreachable.get_name();
        Reverse((
            is_unreachable,
            member.is_slow,
            has_trouble,
            delay_us.into_iter().fold(0, u64::saturating_add),
        ))
    }

    fn format_cells(&self) -> [String; 9] {
        let (member, leader) = (self.item, Some(self.store).filter(|_| self.is_answering_leader()));
        let [sync, network, scheduling] =
            [member.sync_delay_us, member.network_delay_us, member.scheduling_delay_us]
                .map(|delay_us| format!("{:.1}", convert_to_ms(delay_us)));
        let phases = leader.iter().flat_map(|store| &store.slow_phase_times_us);
        let longest_phase = phases.filter(|(_, time_us)| **time_us > 0).max_by_key(|(_, time_us)| **time_us);
        let mut limits = Vec::from_iter(leader.iter().flat_map(|store| store.limits.keys().cloned()));
        limits.sort();
        [
            escape_text(self.get_address()),
            escape_text(&member.state) + if member.is_slow { ",slow" } else { "" },
            sync,
            network,
            scheduling,
            member.lag_record_count.to_string(),
            leader
                .map(|store| format!("{:.1}", self.compute_rate(store.slow_request_count)))
                .unwrap_or_default(),
            longest_phase.map(|(name, _)| escape_text(name)).unwrap_or_default(),
            escape_text(&limits.join(",")),
        ]
    }

    fn format_json(&self) -> Value {
        let member = self.item;
        json!({
            "endpoint": self.endpoint,
            "address": self.get_address(),
            "state": member.state,
            "is_slow": member.is_slow,
            "sync_delay_ms": convert_to_ms(member.sync_delay_us),
            "network_delay_ms": convert_to_ms(member.network_delay_us),
            "scheduling_delay_ms": convert_to_ms(member.scheduling_delay_us),
            "lag_records": member.lag_record_count,
        })
    }
}

impl Row<'_, ContendedKey> {
    fn compute_rank(&self) -> impl Ord + use<> {
        Reverse(
            self.compute_rate(compute_contention_weight(self.item.wait_time_us, self.item.conflict_count))
                as u64,
        )
    }

    fn format_key(&self, has_records: bool) -> String {
        let key = &self.item.key;
        let (text, is_truncated) = if has_records {
            let text = records::format_key(key);
            (
                text.chars().take(MAX_PRINTED_KEY_LENGTH).collect(),
                text.chars().count() > MAX_PRINTED_KEY_LENGTH,
            )
        } else {
            (escape_bytes(&key[..key.len().min(MAX_PRINTED_KEY_LENGTH)]), key.len() > MAX_PRINTED_KEY_LENGTH)
        };
        text + if is_truncated { "..." } else { "" }
    }

    fn format_cells(&self, has_records: bool) -> [String; 8] {
        let key = self.item;
        [
            self.format_key(has_records),
            // One address is enough for any command, and a whole group's would fill the line.
            escape_text(xalog_client::split_endpoint(self.endpoint).next().unwrap_or_default()),
            format!("{:.1}", self.compute_rate(key.wait_count)),
            format!("{:.1}", convert_to_ms(key.wait_time_us / key.wait_count.max(1))),
            format!("{:.1}", self.compute_rate(key.conflict_count)),
            escape_text(&key.waiting_client),
            escape_text(&key.blocking_client),
            key.blocking_xid.as_ref().map_or("(a read)".into(), ToString::to_string),
        ]
    }

    fn format_json(&self, has_records: bool) -> Value {
        let key = self.item;
        let mut object = json!({
            "endpoint": self.endpoint,
            "wait_count": key.wait_count,
            "wait_ms": convert_to_ms(key.wait_time_us),
            "conflict_count": key.conflict_count,
            "waiting_client": key.waiting_client,
            "blocking_client": Some(&key.blocking_client).filter(|name| !name.is_empty()),
            "blocking_xid": key.blocking_xid.as_ref().map(ToString::to_string),
        });
        if has_records {
            records::insert_json_row(&mut object, &key.key, None);
        } else {
            insert_json_bytes(&mut object, "key", &key.key);
        }
        object
    }
}

fn format_store_json((endpoint, store): (&str, &Diagnostics)) -> Value {
    let phase_times = store.slow_phase_times_us.iter().map(|(name, time_us)| (name, convert_to_ms(*time_us)));
    json!({
        "endpoint": endpoint,
        "is_from_leader": store.is_from_leader,
        "window_ms": store.window_ms,
        "slow_request_count": store.slow_request_count,
        "slow_phase_ms": Value::from_iter(phase_times),
        "limits": store.limits,
    })
}

pub struct Report<'a> {
    results: &'a FleetResults<'a, Diagnostics>,
    members: Vec<Row<'a, MemberDiagnostics>>,
    keys: Vec<Row<'a, ContendedKey>>,
    has_records: bool,
}

fn list_rows<'a, T, Rank: Ord>(
    results: &'a FleetResults<'a, Diagnostics>,
    get_items: fn(&Diagnostics) -> &[T],
    compute_rank: fn(&Row<'a, T>) -> Rank,
    row_limit: usize,
) -> Vec<Row<'a, T>> {
    let list_store_rows =
        |(endpoint, store)| get_items(store).iter().map(move |item| Row { endpoint, store, item });
    let mut rows = Vec::from_iter(results.list_responses().flat_map(list_store_rows));
    rows.sort_by_key(compute_rank);
    rows.truncate(row_limit);
    rows
}

impl<'a> Report<'a> {
    pub fn new(results: &'a FleetResults<'a, Diagnostics>, row_limit: usize, has_records: bool) -> Self {
        Self {
            has_records,
            results,
            members: list_rows(results, |store| &store.members, |row| row.compute_rank(), row_limit),
            keys: list_rows(results, |store| &store.keys, |row| row.compute_rank(), row_limit),
        }
    }

    pub fn print_json(&self) -> io::Result<()> {
        print_line(json!({
            "time": humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
            "stores": Value::from_iter(self.results.list_responses().map(format_store_json)),
            "members": Value::from_iter(self.members.iter().map(|row| row.format_json())),
            "keys": Value::from_iter(self.keys.iter().map(|row| row.format_json(self.has_records))),
            "unreachable": self.results.format_errors_json(),
        }))
    }

    pub fn print_tables(&self, clears_screen: bool) -> io::Result<()> {
        let (prefix, time) = (if clears_screen { CLEAR_SCREEN } else { "" }, SystemTime::now());
        let leader_count = self.results.list_responses().filter(|(_, store)| store.is_from_leader).count();
        let (time, store_count) = (humantime::format_rfc3339_seconds(time), self.results.0.len());
        print_line(format_args!(
            "{prefix}{time}: the leaders of {leader_count} of {store_count} stores answer"
        ))?;
        for (endpoint, result) in &self.results.0 {
            let note = match result {
                Ok(store) if store.is_from_leader => continue,
                Ok(store) => {
                    format!("no leader answers; another member is {:?}", store.state()).to_lowercase()
                }
                Err(error) => error.to_string(),
            };
            print_line(escape_text(&format!("{endpoint}: {note}")))?;
        }
        if !self.members.is_empty() {
            print_line("")?;
            print_table(MEMBER_HEADER, &Vec::from_iter(self.members.iter().map(|row| row.format_cells())))?;
        }
        if !self.keys.is_empty() {
            print_line("")?;
            print_table(
                KEY_HEADER,
                &Vec::from_iter(self.keys.iter().map(|row| row.format_cells(self.has_records))),
            )?;
        }
        Ok(())
    }
}
