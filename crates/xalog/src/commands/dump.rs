use std::{
    collections::HashSet,
    ffi::OsString,
    io::{self, IsTerminal, Write},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use clap::Args;
use indicatif::ProgressDrawTarget;
use serde_json::{Value, json};
use xalog_engine::{
    Environment,
    offline::{DumpedKey, DumpedRecord, OfflineStore, create_overlay, replace_lost_manifest},
};
use xalog_log::SegmentId;
use xalog_proto::Xid;

use super::verify::{ExpectedContent, format_fault, open_overlaid_store};
use crate::{
    arguments::parse_segment,
    exit_status::ExitStatus,
    output::{create_byte_progress_bar, escape_bytes, format_state, insert_json_bytes},
};

/// Text output cuts values after this many bytes.
const MAX_PRINTED_VALUE_LENGTH: usize = 100;
/// The end of the year 9999, after which RFC 3339 has no form.
const MAX_TIME_UNIX_MS: i64 = 253_402_300_799_000;

/// Print the log records of a stopped node or a backup
///
/// It changes nothing. Damaged parts are named on standard error and skipped.
#[derive(Args)]
pub struct Arguments {
    /// A directory that no process has open
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY", alias = "backup-directory")]
    data_directory: PathBuf,
    /// Only the records of this branch
    #[arg(long, allow_hyphen_values = true)]
    xid: Option<Xid>,
    /// Only the writes and locks of this key, and their branches' decisions, oldest first
    #[arg(long)]
    key: Option<OsString>,
    /// The same for a key in hexadecimal
    #[arg(long, value_name = "HEX", conflicts_with = "key", value_parser = |text: &str| hex::decode(text).map(Box::<[u8]>::from))]
    key_hex: Option<Box<[u8]>>,
    /// Only this segment, by its file name; may be repeated
    #[arg(long = "segment", value_name = "FILE", value_parser = parse_segment)]
    segments: Vec<SegmentId>,
    /// Print one JSON object for each record, with whole values
    #[arg(long)]
    json: bool,
}

fn covers_key(dumped: &DumpedKey<'_>, key: &[u8]) -> bool {
    match dumped.end_key {
        Some(end_key) => dumped.key <= key && (end_key.is_empty() || key < end_key),
        None => dumped.key == key,
    }
}

fn format_json_key(dumped: &DumpedKey<'_>) -> Value {
    let mut object = json!({ "action": dumped.action });
    for (name, bytes) in [("key", Some(dumped.key)), ("end_key", dumped.end_key), ("value", dumped.value)] {
        bytes.inspect(|bytes| insert_json_bytes(&mut object, name, bytes));
    }
    dumped.version.inspect(|version| object["version"] = json!(version));
    if let Some(field) = dumped.field {
        (object["offset"], object["length"]) = (field.offset.into(), field.length.into());
    }
    if let Some(increment) = dumped.increment {
        // As text, because a sum of deltas may exceed the integers of JSON readers.
        object["delta"] = increment.delta.to_string().into();
        (object["minimum"], object["maximum"]) = (increment.minimum.into(), increment.maximum.into());
    }
    if dumped.is_damaged {
        object["damaged"] = true.into();
    }
    object
}

fn format_json_record(record: &DumpedRecord<'_>) -> Value {
    let mut object = json!({
        "segment": record.location.segment.to_string(),
        "offset": record.location.offset,
        "sequence": record.sequence,
        "kind": record.kind,
        "xid": record.xid.as_ref().map(Xid::to_string),
        "outcome": record.outcome.map(format_state),
        "time_unix_ms": record.time_unix_ms,
        "heuristic_reason": record.heuristic_reason,
        "released_range_hex": record.released_range.map(|(start, end)| [start, end].map(hex::encode)),
        "keys": record.keys.iter().map(format_json_key).collect::<Value>(),
    });
    object.as_object_mut().expect("it is an object").retain(|_, value| !value.is_null());
    if !record.client_name.is_empty() {
        object["client_name"] = record.client_name.into();
    }
    if !record.coordinator_context.is_empty() {
        insert_json_bytes(&mut object, "coordinator_context", record.coordinator_context);
    }
    object
}

fn write_text_record(output: &mut impl Write, record: &DumpedRecord<'_>) -> io::Result<()> {
    let format_time = |time_ms: i64| {
        let time = UNIX_EPOCH + Duration::from_millis(time_ms.clamp(0, MAX_TIME_UNIX_MS) as u64);
        humantime::format_rfc3339_seconds(time).to_string()
    };
    let fields = [
        Some(format!("{}:{}", record.location.segment, record.location.offset)),
        (record.sequence > 0).then(|| format!("#{}", record.sequence)),
        record.time_unix_ms.map(format_time),
        Some(record.outcome.map_or(record.kind, format_state).into()),
        record.xid.as_ref().map(Xid::to_string),
        record
            .heuristic_reason
            .as_ref()
            .map(|reason| format!("heuristic: {}", escape_bytes(reason.as_bytes()))),
        record.released_range.map(|(start, end)| format!("{}..{}", hex::encode(start), hex::encode(end))),
    ];
    writeln!(output, "{}", fields.into_iter().flatten().collect::<Vec<_>>().join(" "))?;
    for dumped in &record.keys {
        write!(output, "    {} {}", dumped.action, escape_bytes(dumped.key))?;
        if let Some(end_key) = dumped.end_key {
            write!(output, " .. {}", escape_bytes(end_key))?;
        }
        match dumped.value {
            Some(value) if value.len() > MAX_PRINTED_VALUE_LENGTH => write!(
                output,
                " = {}... ({} bytes)",
                escape_bytes(&value[..MAX_PRINTED_VALUE_LENGTH]),
                value.len()
            )?,
            Some(value) => write!(output, " = {}", escape_bytes(value))?,
            None => {}
        }
        if let Some(field) = dumped.field {
            write!(output, " bytes {}..{}", field.offset, field.get_end())?;
        }
        if let Some(increment) = dumped.increment {
            write!(output, " by {}", increment.delta)?;
            for (name, bound) in [("minimum", increment.minimum), ("maximum", increment.maximum)] {
                bound.map_or(Ok(()), |bound| write!(output, ", {name} {bound}"))?;
            }
        }
        if let Some(version) = dumped.version {
            write!(output, " (from #{version})")?;
        }
        writeln!(output, "{}", if dumped.is_damaged { " (damaged)" } else { "" })?;
    }
    Ok(())
}

fn write_record(output: &mut impl Write, record: &DumpedRecord<'_>, json: bool) -> io::Result<()> {
    if json { writeln!(output, "{}", format_json_record(record)) } else { write_text_record(output, record) }
}

/// The formatted records of one key. The cleaner moves records, so the order of the files says neither which
/// value is the latest nor that a decision follows its prepare record.
#[derive(Default)]
struct KeyHistory {
    /// Each has the sequence number at which it took effect.
    records: Vec<(u64, Vec<u8>)>,
    /// The branches whose decision has not been seen after their prepare record.
    undecided_xids: HashSet<Option<Xid>>,
}

impl KeyHistory {
    fn add_record(&mut self, mut record: DumpedRecord<'_>, key: &[u8], json: bool) -> io::Result<()> {
        record.keys.retain(|dumped| covers_key(dumped, key));
        let is_decided = record.outcome.is_some() && self.undecided_xids.remove(&record.xid);
        if record.keys.is_empty() && !is_decided {
            return Ok(());
        }
        if record.kind == "prepare" {
            self.undecided_xids.insert(record.xid.clone());
        }
        let mut bytes = Vec::new();
        write_record(&mut bytes, &record, json)?;
        let version = record.keys.iter().filter_map(|dumped| dumped.version).max();
        self.records.push((version.unwrap_or(record.sequence), bytes));
        Ok(())
    }

    /// Reads `segments` again for the decisions that precede their prepare records.
    fn add_earlier_decisions(
        &mut self,
        store: &OfflineStore,
        segments: &[(SegmentId, u32)],
        key: &[u8],
        json: bool,
    ) -> Result<()> {
        for (segment, _) in segments {
            if self.undecided_xids.is_empty() {
                break;
            }
            store.dump_segment::<anyhow::Error>(*segment, |record| match record {
                Ok(record) if record.outcome.is_some() && self.undecided_xids.contains(&record.xid) => {
                    Ok(self.add_record(record, key, json)?)
                }
                _ => Ok(()),
            })?;
        }
        Ok(())
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let overlay = create_overlay(&Environment::from_os());
    let manifest_fault = replace_lost_manifest(&overlay, &arguments.data_directory)?;
    let (store, _) = open_overlaid_store(&overlay, &arguments.data_directory, ExpectedContent::AnyStore)?;
    let mut segments = store.list_segments();
    if let Some(segment) =
        arguments.segments.iter().find(|id| !segments.iter().any(|(listed, _)| listed == *id))
    {
        return Err(ExitStatus::NotFound.with_message(format!("the manifest does not list {segment}")));
    }
    segments.retain(|(segment, _)| arguments.segments.is_empty() || arguments.segments.contains(segment));
    let key = arguments.key.as_ref().map(|key| key.as_bytes()).or(arguments.key_hex.as_deref());
    let bar = create_byte_progress_bar(segments.iter().map(|(_, length)| u64::from(*length)).sum());
    let is_filtered = key.is_some() || arguments.xid.is_some();
    if !is_filtered && io::stdout().is_terminal() {
        bar.set_draw_target(ProgressDrawTarget::hidden());
    }

    let mut output = io::BufWriter::new(io::stdout().lock());
    let mut history = KeyHistory::default();
    let (mut record_count, mut damage_count) = (0, 0);
    if let Some(fault) = manifest_fault {
        damage_count += 1;
        eprintln!("warning: {}; reading every segment file instead", format_fault(fault, false));
    }
    for &(segment, length) in &segments {
        store.dump_segment::<anyhow::Error>(segment, |record| {
            let record = match record {
                Ok(record) if arguments.xid.is_none() || record.xid == arguments.xid => record,
                Ok(_) => return Ok(()),
                Err(error) => {
                    damage_count += 1;
                    bar.suspend(|| eprintln!("warning: {error}"));
                    return Ok(());
                }
            };
            let is_selected = |dumped: &&DumpedKey<'_>| key.is_none_or(|key| covers_key(dumped, key));
            damage_count += record.keys.iter().filter(is_selected).filter(|dumped| dumped.is_damaged).count();
            if let Some(key) = key {
                return Ok(history.add_record(record, key, arguments.json)?);
            }
            record_count += 1;
            Ok(write_record(&mut output, &record, arguments.json)?)
        })?;
        bar.suspend(|| output.flush())?;
        bar.inc(length.into());
    }
    if let Some(key) = key {
        history.add_earlier_decisions(&store, &segments, key, arguments.json)?;
        bar.finish_and_clear();
        history.records.sort_by_key(|(sequence, _)| *sequence);
        history.records.dedup();
        history.records.iter().try_for_each(|(_, bytes)| output.write_all(bytes))?;
        output.flush()?;
        record_count = history.records.len();
    }
    match store.get_replay_error() {
        Some(error) if damage_count > 0 => eprintln!("warning: {error}"),
        Some(error) => return Err(error.clone().into()),
        None => {}
    }
    if damage_count > 0 {
        return Err(
            ExitStatus::DamagedStore.with_message("the log is damaged; `xalog verify` lists the faults")
        );
    }
    if is_filtered && record_count == 0 {
        return Err(ExitStatus::NotFound.with_message(
            "no record matches; the cleaner removes overwritten values and released outcomes",
        ));
    }
    Ok(())
}
