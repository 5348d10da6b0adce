//! `changes`.

use std::{
    ffi::OsString,
    io::{self, Write},
    os::unix::ffi::OsStringExt,
    pin::pin,
    time::{Duration, Instant},
};

use clap::Args;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::task::spawn_blocking;
use xalog_client::ChangeFeed;
use xalog_proto::CommittedBranch;

use crate::{
    arguments::ConnectionArguments,
    output::{append_escaped_bytes, append_json_bytes},
    records,
};

/// The pages that are formatted in parallel. One thread escapes binary values at a third of a member's rate.
const FORMATTED_PAGE_COUNT: usize = 3;
const POSITION_INTERVAL: Duration = Duration::from_secs(5);

/// Print a store's commits in order, until interrupted
///
/// With one address as --endpoint, that member serves them, even if it is a follower or a learner.
#[derive(Args)]
pub struct Arguments {
    /// Start after this position of a commit or an export [default: the present]
    #[arg(long, value_name = "POSITION")]
    from: Option<String>,
    /// Only changes to the keys that start with this
    #[arg(long)]
    prefix: Option<OsString>,
    /// Keys and rows are those of typed records, such as sailing/(7), in arguments and in output
    #[arg(long)]
    records: bool,
    /// Stop after this many commits
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Print one JSON object for each commit, instead of a line for each change. With --prefix and without --limit,
    /// also one with a position and no changes every 5 s while only other keys change
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// A change has the members of a row of `export`, and a null value for a delete.
fn append_json_commit(
    output: &mut Vec<u8>,
    commit: CommittedBranch,
    has_records: bool,
) -> anyhow::Result<()> {
    output.push(b'{');
    append_json_bytes(output, "position", commit.position.as_bytes())?;
    output.push(b',');
    append_json_bytes(output, "xid", commit.xid.unwrap_or_default().to_string().as_bytes())?;
    write!(output, r#","commit_time_unix_ms":{},"changes":["#, commit.commit_time_unix_ms)?;
    for (index, change) in commit.changes.iter().enumerate() {
        output.extend((index > 0).then_some(b','));
        if has_records {
            let mut object = match &change.value {
                _ if change.is_value_damaged => json!({ "is_value_damaged": true }),
                Some(_) => json!({}),
                None => json!({ "value": null }),
            };
            let value = change.value.as_deref().filter(|_| !change.is_value_damaged);
            records::insert_json_row(&mut object, &change.key, value);
            serde_json::to_writer(&mut *output, &object)?;
            continue;
        }
        output.push(b'{');
        append_json_bytes(output, "key", &change.key)?;
        output.push(b',');
        match &change.value {
            _ if change.is_value_damaged => output.extend(br#""is_value_damaged":true"#),
            Some(value) => append_json_bytes(output, "value", value)?,
            None => output.extend(br#""value":null"#),
        }
        output.push(b'}');
    }
    Ok(writeln!(output, "]}}")?)
}

fn append_change_lines(output: &mut Vec<u8>, commit: CommittedBranch, has_records: bool) -> io::Result<()> {
    let CommittedBranch { position, xid, changes, .. } = commit;
    let xid = xid.unwrap_or_default().to_string();
    changes.iter().try_for_each(|change| {
        let (kind, value) = match &change.value {
            _ if change.is_value_damaged => ("damaged", None),
            Some(value) => ("put", Some(value)),
            None => ("delete", None),
        };
        write!(output, "{position}\t{xid}\t{kind}")?;
        if has_records {
            let value_text = value.map(|value| format!("\t{}", records::format_value(&change.key, value)));
            return writeln!(
                output,
                "\t{}{}",
                records::format_key(&change.key),
                value_text.unwrap_or_default()
            );
        }
        for bytes in [&change.key].into_iter().chain(value) {
            output.push(b'\t');
            append_escaped_bytes(output, bytes);
        }
        writeln!(output)
    })
}

fn format_commits(
    commits: Vec<CommittedBranch>,
    is_json: bool,
    has_records: bool,
) -> anyhow::Result<Vec<u8>> {
    let mut output = Vec::new();
    for commit in commits {
        if is_json {
            append_json_commit(&mut output, commit, has_records)?
        } else {
            append_change_lines(&mut output, commit, has_records)?
        }
    }
    Ok(output)
}

fn format_position(position: &str) -> anyhow::Result<Vec<u8>> {
    let mut output = vec![b'{'];
    append_json_bytes(&mut output, "position", position.as_bytes())?;
    writeln!(output, r#","changes":[]}}"#)?;
    Ok(output)
}

pub async fn run(
    Arguments { from, prefix, records, limit, json, connection }: Arguments,
) -> anyhow::Result<()> {
    let (options, prefix) = (connection.build_client_options()?, prefix.unwrap_or_default());
    let prefix = if records { records::parse_key(&prefix)? } else { prefix.into_vec() };
    // The position of a quiet prefix's last commit expires, however current its consumer is.
    let prints_positions = json && !prefix.is_empty() && limit.is_none();
    let feed = ChangeFeed::subscribe(&connection.endpoint, options, from.as_deref(), prefix).await?;
    if from.is_none() {
        eprintln!("note: starting after position {}", feed.get_position());
    }
    let (mut printed_position, mut print_time) = (feed.get_position().to_owned(), Instant::now());
    let read_page = async |(mut feed, remaining_count): (ChangeFeed, usize)| {
        if remaining_count == 0 {
            return anyhow::Ok(None);
        }
        let mut commits = feed.read_commits().await?;
        commits.truncate(remaining_count);
        let remaining_count = remaining_count - commits.len();
        Ok(Some(((commits, feed.get_position().to_owned()), (feed, remaining_count))))
    };
    let pages = stream::try_unfold((feed, limit.unwrap_or(usize::MAX)), read_page);
    let outputs = pages.map(|page| {
        let page = page.map(|(commits, position)| {
            let is_due =
                prints_positions && print_time.elapsed() >= POSITION_INTERVAL && position != printed_position;
            if let Some(commit) = commits.last() {
                (printed_position, print_time) = (commit.position.clone(), Instant::now());
            } else if is_due {
                (printed_position, print_time) = (position.clone(), Instant::now());
                return (commits, Some(position));
            }
            (commits, None)
        });
        spawn_blocking(move || match page? {
            (_, Some(position)) => format_position(&position),
            (commits, None) => format_commits(commits, json, records),
        })
    });
    let mut outputs = pin!(outputs.buffered(FORMATTED_PAGE_COUNT));
    while let Some(output) = outputs.next().await {
        io::stdout().write_all(&output??)?;
    }
    Ok(())
}
