//! `checkpoint` and `clean`. A node does both by itself; these run them now.

use std::{pin::pin, time::Duration};

use clap::Args;
use indicatif::{ProgressBar, ProgressFinish};
use tokio::time::timeout;
use xalog_client::{AdminClient, ClientError};
use xalog_log::SegmentId;
use xalog_proto::NodeStatus;

use super::status::{format_bytes, format_json, get_metric};
use crate::{
    arguments::{ConnectionArguments, parse_segment},
    output::print_line,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct Arguments {
    /// Print the node's status afterwards as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    /// `describe` gets the status before the work and a later one, for progress and for the result.
    async fn run_work(
        &self,
        work: impl AsyncFnOnce(&AdminClient) -> Result<NodeStatus, ClientError>,
        describe: fn(&NodeStatus, &NodeStatus) -> String,
    ) -> anyhow::Result<()> {
        let client = self.connection.create_admin_client()?;
        let before = client.get_status().await?;
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        let mut work = pin!(work(&client));
        let after = loop {
            match timeout(PROGRESS_INTERVAL, &mut work).await {
                Ok(result) => break result?,
                Err(_) if spinner.is_hidden() => {}
                Err(_) => {
                    spinner.set_message(describe(&before, &client.get_status().await?));
                    spinner.tick();
                }
            }
        };
        spinner.finish_and_clear();
        let json = format_json(&self.connection.endpoint, &after);
        Ok(print_line(if self.json { json.to_string() } else { describe(&before, &after) })?)
    }
}

fn describe_change(before: &NodeStatus, after: &NodeStatus, name: &str) -> String {
    format!(
        "{} before, {} now",
        format_bytes(get_metric(before, name)),
        format_bytes(get_metric(after, name))
    )
}

pub async fn run_checkpoint(arguments: Arguments) -> anyhow::Result<()> {
    let describe = |before: &_, after: &_| {
        format!("log to replay at a restart: {}", describe_change(before, after, "checkpoint_lag_bytes"))
    };
    arguments.run_work(AdminClient::write_checkpoint, describe).await
}

#[derive(Args)]
pub struct CleanArguments {
    /// Also rewrite this segment, however little of it is dead; may be repeated
    #[arg(long = "segment", value_name = "FILE", value_parser = parse_segment)]
    segments: Vec<SegmentId>,
    #[command(flatten)]
    arguments: Arguments,
}

pub async fn run_clean(CleanArguments { segments, arguments }: CleanArguments) -> anyhow::Result<()> {
    let describe = |before: &_, after: &_| {
        let count =
            get_metric(after, "cleaned_segments_total") - get_metric(before, "cleaned_segments_total");
        let live_size = format_bytes(get_metric(after, "live_bytes"));
        format!(
            "segments cleaned: {count}; log size: {}; live: {live_size}",
            describe_change(before, after, "log_bytes")
        )
    };
    let names = segments.iter().map(SegmentId::to_string).collect();
    arguments.run_work(async |client| client.clean_segments(names).await, describe).await
}
