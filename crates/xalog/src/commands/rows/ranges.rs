//! `delete` of a prefix or a range, and `estimate`.

use std::{
    ffi::OsString,
    io::{self, IsTerminal},
};

use clap::Args;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};
use xalog_client::{Client, RangeDelete};
use xalog_proto::{KeySelection, Operation, RangeSummary, Scan, operation::Kind};

use super::RowArguments;
use crate::{exit_status::ExitStatus, output::print_line};

#[derive(Args)]
struct SelectionArguments {
    /// Select the keys that start with this
    #[arg(long)]
    prefix: Option<OsString>,
    /// Select the keys from this one on
    #[arg(long, value_name = "KEY")]
    start: Option<OsString>,
    /// Select the keys below this one
    #[arg(long, value_name = "KEY")]
    end: Option<OsString>,
}

impl SelectionArguments {
    fn parse_selection(&self, row: &RowArguments) -> anyhow::Result<KeySelection> {
        let parse_key = |argument: &Option<OsString>| row.parse_bytes(&argument.clone().unwrap_or_default());
        Ok(KeySelection {
            prefix: parse_key(&self.prefix)?,
            start_key: parse_key(&self.start)?,
            end_key: parse_key(&self.end)?,
        })
    }

    /// An unset shell variable or a forgotten flag must not widen a delete.
    fn check_bounded(&self) -> anyhow::Result<()> {
        let arguments = [("--prefix", &self.prefix), ("--start", &self.start), ("--end", &self.end)];
        let message =
            match arguments.iter().find(|(_, value)| value.as_ref().is_some_and(|value| value.is_empty())) {
                Some((name, _)) => format!("{name} is empty; expected at least 1 byte"),
                None if self.prefix.is_none() && self.start.is_none() => {
                    "--end requires --start or --prefix".into()
                }
                None => return Ok(()),
            };
        Err(ExitStatus::InvalidArgument.with_message(message))
    }
}

fn describe_rows(row_count: u64, byte_count: u64) -> String {
    let noun = if row_count == 1 { "row" } else { "rows" };
    format!("{} {noun} of {}", HumanCount(row_count), HumanBytes(byte_count))
}

fn describe_estimate(estimate: &RangeSummary) -> String {
    let qualifier = if estimate.is_exact { "" } else { "about " };
    format!("{qualifier}{}", describe_rows(estimate.row_count, estimate.byte_count))
}

fn format_json_estimate(estimate: &RangeSummary) -> Value {
    json!({ "row_count": estimate.row_count, "byte_count": estimate.byte_count, "is_exact": estimate.is_exact })
}

/// Estimate the rows of a prefix, a range or the store, and the bytes of their keys and values
///
/// It samples the index, reads no value and takes no lock. A small selection is counted exactly.
#[derive(Args)]
pub struct EstimateArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    row: RowArguments,
}

pub async fn run_estimate(
    EstimateArguments { selection, json, row }: EstimateArguments,
) -> anyhow::Result<()> {
    let keys = selection.parse_selection(&row)?;
    let estimate = row.connection.create_client()?.estimate_range(keys).await?;
    Ok(print_line(if json {
        format_json_estimate(&estimate).to_string()
    } else {
        describe_estimate(&estimate)
    })?)
}

#[derive(Args)]
pub struct RangeDeleteArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// Delete a prefix or range without a confirmation
    #[arg(long)]
    yes: bool,
    /// Delete nothing, and print an estimate of the rows with the first and the last key
    #[arg(long)]
    dry_run: bool,
    /// Print the result of a prefix or range as a JSON object
    #[arg(long)]
    json: bool,
}

/// What a delete would remove now.
struct Preview {
    estimate: RangeSummary,
    /// The first and the last key, unless there is none.
    outer_keys: Option<(Vec<u8>, Vec<u8>)>,
}

impl Preview {
    async fn fetch_preview(client: &Client, keys: &KeySelection) -> anyhow::Result<Self> {
        let estimate = client.estimate_range(keys.clone()).await?;
        let find_key = async |reverse| {
            let (start_key, end_key) = keys.compute_bounds();
            let scan = Scan {
                start_key,
                end_key,
                limit: 1,
                reverse,
                keys_only: true,
                last_committed: true,
                ..Scan::default()
            };
            let page =
                client.run_read(Operation { kind: Some(Kind::Scan(scan)) }, Some(Default::default())).await;
            page.map(|page| page.rows.first().map(|row| row.key.to_vec()))
        };
        Ok(Self { estimate, outer_keys: find_key(false).await?.zip(find_key(true).await?) })
    }

    fn describe(&self, row: &RowArguments) -> String {
        let Some((first_key, last_key)) = &self.outer_keys else { return describe_rows(0, 0) };
        let (first_key, last_key) = (row.format_bytes(first_key), row.format_bytes(last_key));
        format!("{}, from {first_key} to {last_key}", describe_estimate(&self.estimate))
    }

    fn format_json(&self, row: &RowArguments) -> Value {
        let mut object = format_json_estimate(&self.estimate);
        object["first"] =
            self.outer_keys.as_ref().map(|(key, _)| row.format_json_row(key, None, false)).into();
        object["last"] =
            self.outer_keys.as_ref().map(|(_, key)| row.format_json_row(key, None, false)).into();
        object
    }
}

async fn confirm_delete(client: &Client, keys: &KeySelection, row: &RowArguments) -> anyhow::Result<()> {
    if !io::stdin().is_terminal() {
        let message = "standard input is no terminal, so the delete requires --yes; --dry-run shows what it would delete";
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    let description = Preview::fetch_preview(client, keys).await?.describe(row);
    eprint!("Delete {description}, on {}? [y/N] ", client.get_endpoint());
    let answer = tokio::task::spawn_blocking(|| io::stdin().lines().next().transpose()).await??;
    match answer.unwrap_or_default().trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(ExitStatus::Refused.with_message("the delete was not confirmed; nothing was deleted")),
    }
}

/// A signal ends the loop after the running batch, so that the counts stay exact.
async fn run_batches(client: &Client, delete: &mut RangeDelete, keys: KeySelection) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows {eta}")?;
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.set_length(client.estimate_range(keys).await?.row_count);
    }
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    while delete.remaining_keys.is_some() {
        tokio::select! {
            biased;
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            () = std::future::ready(()) => {
                delete.run_batch(client).await?;
                bar.set_position(delete.row_count);
                continue;
            }
        }
        return Err(ExitStatus::Retryable.with_message("a signal has stopped the delete"));
    }
    Ok(())
}

fn print_report(delete: &RangeDelete, json: bool, row: &RowArguments) -> io::Result<()> {
    if json {
        let format_key = |key: &Vec<u8>| row.format_json_row(key, None, false);
        return print_line(json!({
            "row_count": delete.row_count,
            "byte_count": delete.byte_count,
            "is_exact": delete.is_exact,
            "skipped_count": delete.skipped_count,
            "skipped": Vec::from_iter(delete.skipped_keys.iter().map(format_key)),
            "resume": delete.remaining_keys.as_ref().map(|keys| format_key(&keys.compute_bounds().0)),
        }));
    }
    for key in &delete.skipped_keys {
        print_line(format_args!("skipped {}", row.format_bytes(key)))?;
    }
    let rows = describe_rows(delete.row_count, delete.byte_count);
    match delete.is_exact {
        true => print_line(format_args!("deleted {rows}")),
        false => print_line(format_args!("deleted at least {rows}; the response to a batch was lost")),
    }
}

pub(super) async fn run_range_delete(
    arguments: RangeDeleteArguments,
    row: RowArguments,
) -> anyhow::Result<()> {
    let RangeDeleteArguments { selection, yes, dry_run, json } = arguments;
    selection.check_bounded()?;
    let (keys, client) = (selection.parse_selection(&row)?, row.connection.create_client()?);
    if dry_run {
        let preview = Preview::fetch_preview(&client, &keys).await?;
        let line = if json {
            preview.format_json(&row).to_string()
        } else {
            format!("would delete {}", preview.describe(&row))
        };
        return Ok(print_line(line)?);
    } else if !yes {
        confirm_delete(&client, &keys, &row).await?;
    }
    let mut delete = RangeDelete::new(keys.clone());
    let result = run_batches(&client, &mut delete, keys.clone()).await;
    if delete.remaining_keys.as_ref() == Some(&keys) && delete.is_exact {
        // No batch has taken effect.
        return result;
    }
    print_report(&delete, json, &row)?;
    if let (Err(error), Some(remaining_keys)) = (result, &delete.remaining_keys) {
        let key = row.format_bytes(&remaining_keys.compute_bounds().0);
        return Err(error.context(format!("the rows from {key} on may remain, so run the command again")));
    } else if delete.skipped_count > 0 {
        return Err(ExitStatus::Retryable.with_message(format!(
            "skipped keys that were locked or in doubt: {}; `xalog branches` lists their holders; run the command \
             again once those have finished",
            HumanCount(delete.skipped_count)
        )));
    }
    Ok(())
}
