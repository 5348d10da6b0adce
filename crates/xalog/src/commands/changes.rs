//! `changes`.

use std::{
    ffi::OsString,
    io::{self, Write},
    os::unix::ffi::OsStringExt,
};

use clap::Args;
use serde::{Serialize, Serializer, ser::SerializeMap};
use xalog_client::ChangeFeed;
use xalog_proto::{CommittedBranch, RowChange};

use crate::{arguments::ConnectionArguments, output::escape_bytes};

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
    /// Stop after this many commits
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Print one JSON object for each commit, instead of a line for each change
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Has the fields of a row of `export`, and a null value for a delete.
struct JsonChange<'a>(&'a RowChange);

impl Serialize for JsonChange<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let RowChange { key, value, is_value_damaged } = self.0;
        let mut map = serializer.serialize_map(None)?;
        let mut add_bytes = |name, hex_name, bytes| match str::from_utf8(bytes) {
            Ok(text) => map.serialize_entry(name, text),
            Err(_) => map.serialize_entry(hex_name, &hex::encode(bytes)),
        };
        add_bytes("key", "key_hex", key)?;
        match value {
            _ if *is_value_damaged => map.serialize_entry("is_value_damaged", &true)?,
            Some(value) => add_bytes("value", "value_hex", value)?,
            None => map.serialize_entry("value", &())?,
        }
        map.end()
    }
}

#[derive(Serialize)]
struct JsonCommit<'a> {
    position: &'a str,
    xid: String,
    commit_time_unix_ms: i64,
    changes: Vec<JsonChange<'a>>,
}

fn write_commit(output: &mut Vec<u8>, commit: CommittedBranch, is_json: bool) -> io::Result<()> {
    let CommittedBranch { position, xid, commit_time_unix_ms, changes } = commit;
    let xid = xid.unwrap_or_default().to_string();
    if is_json {
        let changes = changes.iter().map(JsonChange).collect();
        serde_json::to_writer(
            &mut *output,
            &JsonCommit { position: &position, xid, commit_time_unix_ms, changes },
        )?;
        return writeln!(output);
    }
    changes.iter().try_for_each(|change| {
        let key = escape_bytes(&change.key);
        match &change.value {
            _ if change.is_value_damaged => writeln!(output, "{position}\t{xid}\tdamaged\t{key}"),
            Some(value) => writeln!(output, "{position}\t{xid}\tput\t{key}\t{}", escape_bytes(value)),
            None => writeln!(output, "{position}\t{xid}\tdelete\t{key}"),
        }
    })
}

pub async fn run(Arguments { from, prefix, limit, json, connection }: Arguments) -> anyhow::Result<()> {
    let (options, prefix) = (connection.build_client_options()?, prefix.unwrap_or_default().into_vec());
    let mut feed = ChangeFeed::subscribe(&connection.endpoint, options, from.as_deref(), prefix).await?;
    if from.is_none() {
        eprintln!("note: starting after position {}", feed.get_position());
    }
    let mut remaining_count = limit.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let mut output = Vec::new();
        for commit in feed.read_commits().await?.into_iter().take(remaining_count) {
            write_commit(&mut output, commit, json)?;
            remaining_count -= 1;
        }
        io::stdout().write_all(&output)?;
    }
    Ok(())
}
