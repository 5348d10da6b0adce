use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use serde_json::{Value, json};
use xalog_cli::store_selection::Selection;
use xalog_log::get_epoch_counter;
use xalog_replication::control::{MemberList, MemberPhase, MemberSummary, VotingRole};

use super::members::GroupEndpoint;
use crate::{
    arguments::ConnectionArguments,
    exit_status::ExitStatus,
    fleet_summary::{MemberReport, StoreReport, combine_failures, format_counts, get_host, print_summary},
    output::{escape_bytes, print_line, print_table},
};

const HEADER: [&str; 8] = ["STORE", "MEMBER", "STATE", "LAG", "ROLE", "FORMAT", "MAX_FORMAT", "ERROR"];

/// List the members of a group or a fleet, as the leaders see them
///
/// If no leader answers, it prints another member's view, and the exit status is 5. A large fleet gets a summary, with
/// the members that need attention.
#[derive(Args)]
pub struct Arguments {
    /// Print one JSON object for each member
    #[arg(long)]
    json: bool,
    /// List every member of a large fleet
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    selection: Selection,
}

fn format_role(member: &MemberSummary) -> String {
    format!("{:?}", member.role()).to_lowercase()
}

fn print_json(connection: &ConnectionArguments, member: &MemberSummary) -> std::io::Result<()> {
    let step_down = member.last_step_down.as_ref();
    let mut object = json!({
        "address": member.address,
        "role": format_role(member),
        "state": member.phase().get_name(),
        "lag_records": member.lag_record_count,
        "active_format": member.active_format,
        "max_format": member.max_format,
        "error": member.last_error,
        "is_slow": member.health.map(|health| health.is_slow),
        "delay_seconds": member.health.map(|health| health.sustained_delay.get_total().as_secs_f64()),
        "last_step_down": step_down.map(|step_down| json!({"epoch": get_epoch_counter(step_down.epoch), "reason": step_down.reason})),
    });
    if let Some(name) = connection.get_store_name() {
        object["store"] = Value::from(name);
    }
    print_line(object)
}

fn format_row(store_name: &str, member: &MemberSummary, error: &str) -> [String; 8] {
    let [active_format, max_format] = [member.active_format, member.max_format]
        .map(|format| format.map_or("-".into(), |format| format.to_string()));
    let [address, error] = [&member.address[..], error].map(|text| escape_bytes(text.as_bytes()));
    let (state, lag) = (member.phase().get_name().into(), member.lag_record_count.to_string());
    [store_name.into(), address, state, lag, format_role(member), active_format, max_format, error]
}

fn describe_slowness(member: &MemberSummary) -> Option<String> {
    member.health?.describe_slowness()
}

fn print_group(members: &[MemberSummary]) -> std::io::Result<()> {
    let rows =
        members.iter().map(|member| format_row("", member, member.last_error.as_deref().unwrap_or_default()));
    print_table(HEADER, &Vec::from_iter(rows))?;
    for member @ MemberSummary { address, last_step_down, .. } in members {
        let slowness = describe_slowness(member).map(|slowness| format!("{address} is {slowness}"));
        let step_down = last_step_down.as_ref().map(|step_down| {
            format!(
                "{address} stepped down in epoch {}: {}",
                get_epoch_counter(step_down.epoch),
                step_down.reason
            )
        });
        // Standard output has only the table, which scripts may parse.
        slowness.iter().chain(&step_down).for_each(|note| eprintln!("{}", escape_bytes(note.as_bytes())));
    }
    Ok(())
}

/// Compares the leader's list with the fleet file. A file without any of its addresses has aliases.
fn build_store_report(connection: &ConnectionArguments, list: Option<&MemberList>) -> StoreReport<8> {
    let store = connection.fleet_endpoint.as_ref().expect("the store is from a fleet file").get_store();
    let (members, has_leader) =
        list.map_or((&[][..], false), |list| (&list.members[..], list.is_from_leader));
    let is_in_file = |member: &MemberSummary| store.addresses.contains(&member.address);
    let is_comparable = has_leader && members.iter().any(is_in_file);
    let create_report = |member: &MemberSummary| {
        let is_missing = is_comparable && !is_in_file(member) && member.role() == VotingRole::Voter;
        let omission = is_missing.then(|| "the fleet file lacks it; run `xalog register-stores`".into());
        let notes = Vec::from_iter(
            [member.last_error.clone(), describe_slowness(member), omission].into_iter().flatten(),
        );
        MemberReport {
            address: member.address.clone(),
            state: member.phase().get_name().into(),
            needs_attention: !notes.is_empty()
                || matches!(member.phase(), MemberPhase::Unreachable | MemberPhase::CatchingUp),
            row: format_row(&store.name, member, &notes.join("; ")),
        }
    };
    let mut reports = Vec::from_iter(members.iter().map(create_report));
    let is_unlisted = |address: &&String| members.iter().all(|member| member.address != **address);
    for address in store.addresses.iter().filter(is_unlisted).filter(|_| is_comparable || members.is_empty())
    {
        let (state, note) = match is_comparable {
            true => ("not_a_member", "only the fleet file has it; run `xalog register-stores`"),
            false => ("unknown", "no member of the store answers"),
        };
        let row = [&store.name, address, state, "", "", "", "", note].map(String::from);
        reports.push(MemberReport {
            address: address.clone(),
            state: state.into(),
            needs_attention: true,
            row,
        });
    }
    let voters = members.iter().filter(|member| member.role() == VotingRole::Voter);
    let counting_voters = voters
        .clone()
        .filter(|member| matches!(member.phase(), MemberPhase::Leading | MemberPhase::Counting));
    StoreReport { is_serving: has_leader && 2 * counting_voters.count() > voters.count(), members: reports }
}

fn print_fleet(
    stores: &[ConnectionArguments],
    lists: &[Option<&MemberList>],
    shows_all: bool,
) -> std::io::Result<()> {
    let members = || lists.iter().flatten().flat_map(|list| &list.members);
    let leaders = members().filter(|member| member.phase() == MemberPhase::Leading);
    let formats = members()
        .filter_map(|member| Some(format!("in format {} of {}", member.active_format?, member.max_format?)));
    let lines = [
        ("leaders", format_counts(leaders.map(|member| format!("on {}", get_host(&member.address))))),
        ("formats", format_counts(formats)),
    ];
    let lines = lines
        .iter()
        .filter(|(_, counts)| !counts.is_empty())
        .map(|(title, counts)| format!("{title}: {counts}"));
    let reports = stores.iter().zip(lists).map(|(store, list)| build_store_report(store, *list));
    print_summary(reports.collect(), &Vec::from_iter(lines), HEADER, shows_all)
}

fn check_leader_answered((source_address, list): (String, MemberList)) -> Result<()> {
    match (list.is_from_leader, list.members.is_empty()) {
        (true, _) => Ok(()),
        (false, true) => Err(ExitStatus::Unreachable.with_message(format!(
            "{source_address} is starting or has not joined its group; ask another member"
        ))),
        (false, false) => Err(ExitStatus::Retryable.with_message(format!(
            "no leader answers, so this is the view of {source_address}, which may be cut off"
        ))),
    }
}

pub async fn run(Arguments { json, all, selection }: Arguments) -> Result<()> {
    let stores = selection.list_connections();
    let answers =
        join_all(stores.iter().map(async |store| GroupEndpoint::new(store).list_members().await)).await;
    let lists = Vec::from_iter(answers.iter().map(|answer| answer.as_ref().ok().map(|(_, list)| list)));
    if json {
        for (store, list) in stores.iter().zip(&lists) {
            list.iter().flat_map(|list| &list.members).try_for_each(|member| print_json(store, member))?;
        }
    } else if selection.whole_fleet.is_some() {
        print_fleet(&stores, &lists, all)?;
    } else if let Some(list) = lists[0].filter(|list| !list.members.is_empty()) {
        print_group(&list.members)?;
    }
    let mut results = Vec::from_iter(answers.into_iter().map(|answer| check_leader_answered(answer?)));
    match selection.whole_fleet {
        Some(_) => combine_failures("without a leader's answer", &stores, results).map(drop),
        None => results.remove(0),
    }
}
