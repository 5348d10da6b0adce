//! Reports on a whole fleet that fit on one screen.

use std::{collections::BTreeMap, io};

use anyhow::Result;

use crate::{
    arguments::ConnectionArguments,
    exit_status::find_exit_status,
    output::{escape_bytes, print_line, print_table},
};

/// With a summary above them, they fit in 24 lines.
const MAX_ROW_COUNT: usize = 12;
const MAX_COUNTED_VALUE_COUNT: usize = 5;

/// The worst is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    NotServing,
    Degraded,
    Healthy,
}

pub fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// The most frequent values with their counts, as in `198 following, 99 serving`.
pub fn format_counts<T: AsRef<str>>(values: impl IntoIterator<Item = T>) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    values
        .into_iter()
        .for_each(|value| *counts.entry(escape_bytes(value.as_ref().as_bytes())).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let others = counts.split_off(counts.len().min(MAX_COUNTED_VALUE_COUNT));
    counts
        .extend((!others.is_empty()).then(|| ("other".into(), others.iter().map(|(_, count)| count).sum())));
    Vec::from_iter(counts.iter().map(|(value, count)| format!("{count} {value}"))).join(", ")
}

/// One store's part of a report.
pub struct StoreReport<const N: usize> {
    pub is_serving: bool,
    pub members: Vec<MemberReport<N>>,
}

pub struct MemberReport<const N: usize> {
    pub address: String,
    pub state: String,
    pub needs_attention: bool,
    pub row: [String; N],
}

impl<const N: usize> StoreReport<N> {
    fn get_health(&self) -> Health {
        match self.is_serving {
            false => Health::NotServing,
            true if self.members.iter().any(|member| member.needs_attention) => Health::Degraded,
            true => Health::Healthy,
        }
    }
}

/// Prints the counts of stores and members, `lines`, and the rows of the members that need attention, worst first. A
/// small fleet, or any with `shows_all`, gets every row.
pub fn print_summary<const N: usize>(
    mut stores: Vec<StoreReport<N>>,
    lines: &[String],
    header: [&str; N],
    shows_all: bool,
) -> io::Result<()> {
    let healths = stores.iter().map(|store| match store.get_health() {
        Health::NotServing => "NOT SERVING",
        Health::Degraded => "degraded",
        Health::Healthy => "healthy",
    });
    print_line(format_args!("stores: {}", format_counts(healths)))?;
    let members = Vec::from_iter(stores.iter().flat_map(|store| &store.members));
    print_line(format_args!("members: {}", format_counts(members.iter().map(|member| &member.state))))?;
    lines.iter().try_for_each(print_line)?;
    let unhealthy_members = members.iter().filter(|member| member.needs_attention);
    let hosts = format_counts(unhealthy_members.map(|member| format!("on {}", get_host(&member.address))));
    if !hosts.is_empty() {
        print_line(format_args!("members that need attention: {hosts}"))?;
    }
    let shows_all = shows_all || members.len() <= MAX_ROW_COUNT;
    if !shows_all {
        stores.sort_by_key(StoreReport::get_health);
    }
    let mut rows = Vec::from_iter(stores.into_iter().flat_map(|StoreReport { is_serving, members }| {
        let is_shown = move |member: &MemberReport<N>| shows_all || !is_serving || member.needs_attention;
        members.into_iter().filter(is_shown).map(|member| member.row)
    }));
    let omitted_rows = rows.split_off(if shows_all { rows.len() } else { rows.len().min(MAX_ROW_COUNT) });
    if !rows.is_empty() {
        print_line("")?;
        print_table(header, &rows)?;
    }
    if !omitted_rows.is_empty() {
        print_line(format_args!("and {} more; --all lists every member", omitted_rows.len()))?;
    }
    Ok(())
}

/// Returns the value of each of `stores`, or an error with the highest exit status that names the first failed ones.
pub fn combine_failures<T>(
    title: &str,
    stores: &[ConnectionArguments],
    results: Vec<Result<T>>,
) -> Result<Vec<T>> {
    let failures = Vec::from_iter(
        stores.iter().zip(&results).filter_map(|(store, result)| Some((store, result.as_ref().err()?))),
    );
    let statuses = failures.iter().map(|(_, error)| find_exit_status(error));
    let Some(status) = statuses.max_by_key(|status| *status as u8) else {
        return results.into_iter().collect();
    };
    let mut message = format!("{title}: {} of {} stores", failures.len(), stores.len());
    for (store, error) in failures.iter().take(MAX_ROW_COUNT) {
        let name = store.get_store_name().unwrap_or(&store.endpoint);
        message += &format!("\n{name}: {}", escape_bytes(format!("{error:#}").as_bytes()));
    }
    if failures.len() > MAX_ROW_COUNT {
        message += &format!("\nand {} more", failures.len() - MAX_ROW_COUNT);
    }
    Err(status.with_message(message))
}
