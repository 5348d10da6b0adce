//! `get`, `put`, `increment`, `update`, `delete` and `scan`.

pub mod ranges;

use std::{
    ffi::OsString,
    fmt::Display,
    fs,
    io::{self, Write},
    num::NonZeroU32,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::PathBuf,
    str::FromStr,
    time::Duration,
};

use anyhow::Context;
use clap::{
    Args,
    builder::{OsStringValueParser, TypedValueParser},
};
use serde_json::json;
use xalog_client::{Attempt, Branch, Client, ClientError, operation, split_endpoint};
use xalog_proto::{
    BranchState, ByteRange, ErrorCode, FieldOperation, Get, Operation, OperationResult, Scan, Xid,
    compute_prefix_end, operation::Kind,
};

use crate::{
    arguments::{ConnectionArguments, parse_duration},
    exit_status::ExitStatus,
    output::{escape_bytes, insert_json_bytes, print_line},
    records,
};

/// "xcli" in ASCII: the format ID of the one-phase commits of `put`, `increment`, `update` and `delete`.
const FORMAT_ID: i32 = 0x7863_6c69;
const UNDECIDED_WRITE_WARNING: &str =
    "warning: a branch has an undecided write here, so the result may not be current";
const SCAN_PAGE_ROW_COUNT: u64 = 10_000;

#[derive(Args)]
struct RowArguments {
    /// Keys and values are hexadecimal, in arguments and in output
    #[arg(long)]
    hex: bool,
    /// Only the commands that read offer `--records`.
    #[arg(skip)]
    records: bool,
    /// Longest wait for a lock that another branch holds
    #[arg(long, env = "XALOG_LOCK_TIMEOUT", value_name = "DURATION", default_value = "1s")]
    #[arg(value_parser = parse_duration)]
    lock_timeout: Duration,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl RowArguments {
    fn parse_bytes(&self, argument: &OsString) -> anyhow::Result<Vec<u8>> {
        if self.records {
            return records::parse_key(argument);
        }
        if !self.hex {
            return Ok(argument.as_bytes().to_vec());
        }
        hex::decode(argument.as_bytes()).map_err(|error| {
            ExitStatus::InvalidArgument.with_message(format!("{argument:?} is not hexadecimal: {error}"))
        })
    }

    fn format_bytes(&self, bytes: &[u8]) -> String {
        if self.hex { hex::encode(bytes) } else { escape_bytes(bytes) }
    }

    fn format_key(&self, key: &[u8]) -> String {
        if self.records { records::format_key(key) } else { self.format_bytes(key) }
    }

    fn format_value(&self, key: &[u8], value: RowValue) -> String {
        match value {
            RowValue::Bytes(bytes) if self.records => records::format_value(key, bytes),
            RowValue::Bytes(bytes) => self.format_bytes(bytes),
            RowValue::Counter(number) => number.to_string(),
        }
    }

    fn format_json_row(
        &self,
        key: &[u8],
        value: Option<RowValue>,
        has_undecided_write: bool,
    ) -> serde_json::Value {
        let mut row = if has_undecided_write { json!({ "has_undecided_write": true }) } else { json!({}) };
        if self.records {
            let bytes = if let Some(RowValue::Bytes(bytes)) = value { Some(bytes) } else { None };
            records::insert_json_row(&mut row, key, bytes);
            return row;
        }
        let mut insert_bytes = |name: &str, bytes: &[u8]| {
            if self.hex {
                row[format!("{name}_hex")] = hex::encode(bytes).into();
            } else {
                insert_json_bytes(&mut row, name, bytes);
            }
        };
        insert_bytes("key", key);
        match value {
            Some(RowValue::Bytes(bytes)) => insert_bytes("value", bytes),
            Some(RowValue::Counter(number)) => row["value"] = number.into(),
            None => {}
        }
        row
    }

    async fn run_write(&self, operation: Operation) -> anyhow::Result<()> {
        let global_transaction_id = rand::random::<[u8; 16]>().into();
        let xid = Xid { format_id: FORMAT_ID, global_transaction_id, branch_qualifier: Vec::new() };
        let client = self.connection.create_client()?;
        let mut branch = Branch::new(&client, xid)
            .with_lock_timeout(self.lock_timeout)
            .with_branch_timeout(self.lock_timeout.saturating_add(self.connection.timeout));
        let error = match branch.execute_and_commit(vec![operation]).await {
            Err(error) if error.is_outcome_unknown() => error,
            // The node's limit on the branch timeout has ended the wait for a lock.
            Err(error)
                if error.get_code() == Some(ErrorCode::AlreadyDecided)
                    && error.is_transaction_retryable() =>
            {
                let message = "the node's branch timeout ended the wait for a lock; nothing was written";
                return Err(ExitStatus::Retryable.with_message(message));
            }
            result => return Ok(result.map(drop)?),
        };
        // A rollback either prevents the commit or reveals that it took effect.
        match branch.rollback().await {
            Ok(_) => Err(ExitStatus::Retryable.with_message("the node did not answer; nothing was written")),
            Err(ClientError::Node(refusal)) if refusal.state() == BranchState::Committed => Ok(()),
            Err(_) => Err(error).with_context(|| {
                // Any other store would answer that it has rolled the unknown XID back.
                let store_id = client.get_history_point().map(|point| hex::encode(point.store_id));
                format!(
                    "`xalog rollback {} --endpoint {}{}` reveals whether this write was committed",
                    branch.get_xid(),
                    split_endpoint(client.get_endpoint()).collect::<Vec<_>>().join("+"),
                    store_id.map_or_else(String::new, |store_id| format!(" --store-id {store_id}")),
                )
            }),
        }
    }
}

enum RowValue<'a> {
    Bytes(&'a [u8]),
    Counter(i64),
}

impl<'a> RowValue<'a> {
    fn parse_value(key: &[u8], value: &'a [u8], is_counter: bool) -> anyhow::Result<Self> {
        if !is_counter {
            return Ok(Self::Bytes(value));
        }
        value.try_into().map(i64::from_be_bytes).map(Self::Counter).map_err(|_| {
            let (key, length) = (escape_bytes(key), value.len());
            ExitStatus::InvalidArgument
                .with_message(format!("key {key} has a value of {length} bytes, but a counter has 8"))
        })
    }
}

/// Print the committed value of a key
#[derive(Args)]
pub struct GetArguments {
    key: OsString,
    /// Read and lock only these bytes of the value. Several ranges are concatenated
    #[arg(long = "range", value_name = "OFFSET:LENGTH", value_parser = parse_range)]
    ranges: Vec<ByteRange>,
    /// Write the value's bytes as they are, without escapes or a newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
    /// Print the value, an 8-byte counter, as a decimal number
    #[arg(long, conflicts_with = "raw")]
    counter: bool,
    /// Keys and rows are those of typed records, such as sailing/(7), in arguments and in output
    #[arg(long, conflicts_with_all = ["hex", "counter", "ranges"])]
    records: bool,
    /// Wait only for the key's current writers, and delay no later one
    #[arg(long)]
    read_committed: bool,
    /// Like --read-committed, but after --lock-timeout print what is committed, with a warning, instead of failing
    #[arg(long)]
    last_committed: bool,
    /// Print the key and the value as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    row: RowArguments,
}

fn parse_number<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T, String> {
    text.trim().parse().map_err(|error| format!("{name} {text:?} is invalid: {error}"))
}

fn parse_range(text: &str) -> Result<ByteRange, String> {
    let (offset, length) = text.split_once(':').ok_or("expected OFFSET:LENGTH, such as 8:4")?;
    let length: NonZeroU32 = parse_number("LENGTH", length)?;
    Ok(ByteRange { offset: parse_number("OFFSET", offset)?, length: length.get() })
}

pub async fn run_get(arguments: GetArguments) -> anyhow::Result<()> {
    let GetArguments { key, ranges, raw, counter, records, read_committed, last_committed, json, row } =
        arguments;
    let row = RowArguments { records, ..row };
    let key = row.parse_bytes(&key)?;
    let range_length: u64 = ranges.iter().map(|range| u64::from(range.length)).sum();
    if counter && !ranges.is_empty() && range_length != 8 {
        let message = format!("--range selects {range_length} bytes, but --counter needs 8");
        return Err(ExitStatus::InvalidArgument.with_message(message));
    }
    let kind =
        Some(Kind::Get(Get { key: key.clone(), ranges, read_committed, last_committed, ..Get::default() }));
    let result = row.connection.create_client()?.run_read(Operation { kind }, Some(row.lock_timeout)).await?;
    if result.has_undecided_write {
        eprintln!("{UNDECIDED_WRITE_WARNING}");
    }
    let Some(value) = result.value else {
        return Err(ExitStatus::NotFound.with_message(format!("key {} is absent", row.format_key(&key))));
    };
    if raw {
        io::stdout().write_all(&value)?;
        return Ok(io::stdout().flush()?);
    }
    let value = RowValue::parse_value(&key, &value, counter)?;
    Ok(print_line(if json {
        row.format_json_row(&key, Some(value), result.has_undecided_write).to_string()
    } else {
        row.format_value(&key, value)
    })?)
}

/// Write a key and commit in one phase
#[derive(Args)]
pub struct PutArguments {
    key: OsString,
    #[arg(required_unless_present = "value_file", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Take the value's bytes from this file
    #[arg(long, value_name = "FILE", conflicts_with = "value")]
    value_file: Option<PathBuf>,
    /// Store VALUE, a decimal number, as an 8-byte counter
    #[arg(long, conflicts_with = "value_file")]
    counter: bool,
    #[command(flatten)]
    row: RowArguments,
}

fn encode_counter(argument: &OsString) -> anyhow::Result<Vec<u8>> {
    let number = argument.to_string_lossy().parse::<i64>().map_err(|error| {
        ExitStatus::InvalidArgument
            .with_message(format!("{argument:?} is not a signed 64-bit integer: {error}"))
    })?;
    Ok(number.to_be_bytes().into())
}

pub async fn run_put(arguments: PutArguments) -> anyhow::Result<()> {
    let PutArguments { key, value, value_file, counter, row } = arguments;
    let value = match value_file {
        Some(path) => fs::read(&path).with_context(|| format!("cannot read --value-file {path:?}"))?,
        None if counter => encode_counter(&value.unwrap_or_default())?,
        None => row.parse_bytes(&value.unwrap_or_default())?,
    };
    row.run_write(operation::put(row.parse_bytes(&key)?, value)).await
}

/// Add to an 8-byte counter and commit in one phase
///
/// An absent key counts as 0. It does not wait for other branches' increments, unless a bound depends on them.
#[derive(Args)]
#[command(allow_negative_numbers = true)]
pub struct IncrementArguments {
    key: OsString,
    delta: i64,
    /// Refuse a sum below this
    #[arg(long, value_name = "NUMBER")]
    minimum: Option<i64>,
    /// Refuse a sum above this
    #[arg(long, value_name = "NUMBER")]
    maximum: Option<i64>,
    #[command(flatten)]
    row: RowArguments,
}

pub async fn run_increment(arguments: IncrementArguments) -> anyhow::Result<()> {
    let IncrementArguments { key, delta, minimum, maximum, row } = arguments;
    row.run_write(operation::increment(row.parse_bytes(&key)?, delta, minimum, maximum)).await
}

/// Check and add to fields of an existing value, and commit in one phase
///
/// A field is a byte range. The checks run first, and then the adds. It waits only for branches that use the same
/// bytes, and for their adds only if a bound depends on them.
#[derive(Args)]
#[command(group = clap::ArgGroup::new("fields").args(["checks", "adds"]).multiple(true).required(true))]
pub struct UpdateArguments {
    key: OsString,
    /// Fail unless the value has BYTES at OFFSET
    #[arg(long = "check", value_name = "OFFSET:BYTES")]
    #[arg(value_parser = OsStringValueParser::new().try_map(parse_field_check))]
    checks: Vec<(u32, OsString)>,
    /// Add DELTA to the 8-byte big-endian integer at OFFSET, within bounds. 0:-2:0 takes 2 and keeps 0 or more;
    /// 0:2::100 keeps 100 or less
    #[arg(long = "add", value_name = "OFFSET:DELTA[:MINIMUM[:MAXIMUM]]", value_parser = parse_field_add)]
    adds: Vec<FieldOperation>,
    #[command(flatten)]
    row: RowArguments,
}

fn parse_field_check(argument: OsString) -> Result<(u32, OsString), String> {
    match argument.as_bytes().splitn(2, |byte| *byte == b':').collect::<Vec<_>>()[..] {
        [offset, bytes] if !bytes.is_empty() => {
            Ok((parse_number("OFFSET", &String::from_utf8_lossy(offset))?, OsString::from_vec(bytes.into())))
        }
        _ => Err("expected OFFSET:BYTES with at least 1 byte, such as 8:open".into()),
    }
}

fn parse_field_add(text: &str) -> Result<FieldOperation, String> {
    let parts: Vec<&str> = text.split(':').collect();
    if !(2..=4).contains(&parts.len()) {
        return Err("expected OFFSET:DELTA[:MINIMUM[:MAXIMUM]], such as 0:-2:0".into());
    }
    let parse_bound = |name, index: usize| {
        parts.get(index).filter(|part| !part.is_empty()).map(|part| parse_number(name, part)).transpose()
    };
    let (offset, delta) = (parse_number("OFFSET", parts[0])?, parse_number("DELTA", parts[1])?);
    Ok(operation::add_to_field(offset, delta, parse_bound("MINIMUM", 2)?, parse_bound("MAXIMUM", 3)?))
}

pub async fn run_update(UpdateArguments { key, checks, adds, row }: UpdateArguments) -> anyhow::Result<()> {
    let checks =
        checks.iter().map(|(offset, bytes)| Ok(operation::check_field(*offset, row.parse_bytes(bytes)?)));
    let fields = checks.chain(adds.into_iter().map(Ok)).collect::<anyhow::Result<Vec<_>>>()?;
    row.run_write(operation::update(row.parse_bytes(&key)?, fields)).await
}

/// Delete a key and commit in one phase, or delete the rows of a prefix or a range
///
/// A prefix or range is deleted in many small transactions, so it is not atomic. Keys that are locked or in doubt are
/// skipped and named, with exit status 5. After any interruption, run the command again.
#[derive(Args)]
#[command(group = clap::ArgGroup::new("target").args(["key", "prefix", "end"]).multiple(true).required(true))]
pub struct DeleteArguments {
    #[arg(conflicts_with_all = ["prefix", "start", "end", "yes", "dry_run", "json"])]
    key: Option<OsString>,
    #[command(flatten)]
    range: ranges::RangeDeleteArguments,
    #[command(flatten)]
    row: RowArguments,
}

pub async fn run_delete(DeleteArguments { key, range, row }: DeleteArguments) -> anyhow::Result<()> {
    match key {
        Some(key) => row.run_write(operation::delete(row.parse_bytes(&key)?)).await,
        None => ranges::run_range_delete(range, row).await,
    }
}

/// Print the committed rows in [START_KEY, END_KEY), as key, tab, value
///
/// Rows are read in pages. Each page is consistent, but a commit may fall between two pages.
#[derive(Args)]
pub struct ScanArguments {
    /// First key [default: the lowest]
    start_key: Option<OsString>,
    /// Key before which the scan ends [default: none]
    end_key: Option<OsString>,
    /// Scan the keys that start with this
    #[arg(long, conflicts_with = "start_key")]
    prefix: Option<OsString>,
    /// Print at most this many rows
    #[arg(long, value_name = "ROW_COUNT")]
    limit: Option<u64>,
    /// Print the values, which must all be 8-byte counters, as decimal numbers
    #[arg(long)]
    counter: bool,
    /// Keys and rows are those of typed records, such as sailing/(7), in arguments and in output
    #[arg(long, conflicts_with_all = ["hex", "counter"])]
    records: bool,
    /// Print only the keys, and read no value
    #[arg(long, conflicts_with = "counter")]
    keys_only: bool,
    /// Print the rows in descending order, from the highest key below END_KEY
    #[arg(long)]
    reverse: bool,
    /// Take no lock: wait only for the present writers, and delay no later one
    #[arg(long)]
    read_committed: bool,
    /// Like --read-committed, but after --lock-timeout print what is committed, with a warning, instead of failing
    #[arg(long)]
    last_committed: bool,
    /// Print one JSON object for each row
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    row: RowArguments,
}

/// The node closes the connection while the output's reader pauses for a minute, so a lost one is replaced.
async fn read_page(client: &Client, scan: &Scan, row: &RowArguments) -> Result<OperationResult, ClientError> {
    let (has_connected, mut attempt) =
        (client.get_history_point().is_some(), Attempt::new(row.connection.timeout));
    loop {
        match client
            .run_read(Operation { kind: Some(Kind::Scan(scan.clone())) }, Some(row.lock_timeout))
            .await
        {
            Err(error @ (ClientError::Unanswered { .. } | ClientError::NotSent { .. })) if has_connected => {
                tokio::time::sleep(attempt.schedule_retry(None).ok_or(error)?).await;
            }
            result => return result,
        }
    }
}

pub async fn run_scan(arguments: ScanArguments) -> anyhow::Result<()> {
    let ScanArguments {
        start_key,
        end_key,
        prefix,
        limit,
        counter,
        records,
        keys_only,
        reverse,
        read_committed,
        last_committed,
        json,
        row,
    } = arguments;
    let row = RowArguments { records, ..row };
    let has_prefix = prefix.is_some();
    let start_key = row.parse_bytes(&prefix.or(start_key).unwrap_or_default())?;
    let end_key = if has_prefix {
        compute_prefix_end(&start_key)
    } else {
        row.parse_bytes(&end_key.unwrap_or_default())?
    };
    let client = row.connection.create_client()?;
    let mut output = io::BufWriter::new(io::stdout());
    let mut remaining_count = limit.unwrap_or(u64::MAX);
    let mut scan =
        Scan { start_key, end_key, keys_only, reverse, read_committed, last_committed, ..Scan::default() };
    let mut has_warned = false;
    while remaining_count > 0 {
        scan.limit = remaining_count.min(SCAN_PAGE_ROW_COUNT) as u32;
        let page = read_page(&client, &scan, &row).await?;
        if page.has_undecided_write && !std::mem::replace(&mut has_warned, true) {
            eprintln!("{UNDECIDED_WRITE_WARNING}");
        }
        for entry in &page.rows {
            let value = if keys_only {
                None
            } else {
                Some(RowValue::parse_value(&entry.key, &entry.value, counter)?)
            };
            if json {
                writeln!(output, "{}", row.format_json_row(&entry.key, value, page.has_undecided_write))?;
            } else if let Some(value) = value {
                writeln!(output, "{}\t{}", row.format_key(&entry.key), row.format_value(&entry.key, value))?;
            } else {
                writeln!(output, "{}", row.format_key(&entry.key))?;
            }
        }
        remaining_count = remaining_count.saturating_sub(page.rows.len() as u64);
        let Some(resume_key) = page.resume_key else { break };
        scan.apply_resume_key(resume_key);
    }
    Ok(output.flush()?)
}
