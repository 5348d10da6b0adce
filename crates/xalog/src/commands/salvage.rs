use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::Mutex,
};

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use xalog_engine::{
    Environment,
    offline::{OfflineStore, SalvageOptions, SalvagedValue, replace_lost_manifest},
};
use xalog_platform::file_system::{FileSystem, OsFileSystem};

use super::verify::{ExpectedContent, choose_thread_count, format_fault, open_overlaid_store};
use crate::{
    exit_status::ExitStatus,
    output::{create_byte_progress_bar, insert_json_bytes, print_line, print_table},
    private_files::build_private_file_options,
};

/// Write every readable row of a damaged store or backup to files for `xalog import`
///
/// It changes nothing in the store. current.jsonl has the rows that are provably the latest, and
/// possibly-old.jsonl those that a lost record may have overwritten or deleted. unreadable.jsonl
/// names the keys without a readable value, and in-doubt.txt the undecided branches, whose writes are
/// left out. It exits with 8 unless current.jsonl has every row.
#[derive(Args)]
pub struct Arguments {
    /// A directory that no process has open
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY", visible_alias = "backup-directory")]
    data_directory: PathBuf,
    /// Must not exist; it is named OUTPUT_DIRECTORY.partial until it is complete
    output_directory: PathBuf,
    /// Files to read at once [default: one for each core, at most 16]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Print the summary as one JSON object
    #[arg(long)]
    json: bool,
}

struct OutputFile {
    name: &'static str,
    writer: BufWriter<File>,
    line_count: u64,
}

impl OutputFile {
    fn create(directory: &Path, name: &'static str) -> io::Result<Mutex<Self>> {
        let writer =
            BufWriter::new(build_private_file_options().create_new(true).open(directory.join(name))?);
        Ok(Mutex::new(Self { name, writer, line_count: 0 }))
    }
}

fn write_line(file: &Mutex<OutputFile>, line: String) -> Result<()> {
    let file = &mut *file.lock().expect("a panic ends the command");
    file.line_count += 1;
    writeln!(file.writer, "{line}").with_context(|| format!("cannot write {}", file.name))
}

/// Returns the file's name and its number of lines.
fn finish_file(file: Mutex<OutputFile>) -> Result<(&'static str, u64)> {
    let OutputFile { name, mut writer, line_count } = file.into_inner().expect("a panic ends the command");
    writer
        .flush()
        .and_then(|()| writer.get_ref().sync_all())
        .with_context(|| format!("cannot write {name}"))?;
    Ok((name, line_count))
}

pub fn run(Arguments { data_directory, output_directory, threads, json }: Arguments) -> Result<()> {
    let partial_directory = output_directory.with_added_extension("partial");
    if let Some(path) = [&output_directory, &partial_directory].into_iter().find(|path| path.exists()) {
        return Err(ExitStatus::Refused.with_message(format!("{path:?} exists; delete it, or name another")));
    }
    let environment = Environment::from_os();
    let overlay = OfflineStore::create_salvage_overlay(&environment);
    let manifest_fault = replace_lost_manifest(&overlay, &data_directory)?;
    let (store, _) = open_overlaid_store(&overlay, &data_directory, ExpectedContent::AnyStore)?;

    let sort_directory = partial_directory.join("sort");
    OsFileSystem
        .create_directory(&sort_directory)
        .with_context(|| format!("cannot create {partial_directory:?}"))?;
    let create_file = |name| OutputFile::create(&partial_directory, name);
    let (current, possibly_old) = (create_file("current.jsonl")?, create_file("possibly-old.jsonl")?);
    let (unreadable, in_doubt) = (create_file("unreadable.jsonl")?, create_file("in-doubt.txt")?);

    let bar =
        create_byte_progress_bar(store.list_segments().iter().map(|(_, length)| u64::from(*length)).sum());
    let print_fault = |fault| bar.suspend(|| eprintln!("warning: {}", format_fault(fault, false)));
    manifest_fault.into_iter().for_each(print_fault);
    let options = SalvageOptions {
        sort_environment: &environment,
        sort_directory: &sort_directory,
        thread_count: choose_thread_count(threads, &store)?,
        on_progress: &|byte_count| bar.inc(byte_count),
        // The files name the affected rows, of which a lost segment has thousands.
        on_fault: &|fault| {
            if fault.key.is_none() {
                print_fault(fault)
            }
        },
    };
    let report = store.salvage_rows(&options, |key, value| {
        let (file, value) = match value {
            SalvagedValue::Current(value) => (&current, Some(value)),
            SalvagedValue::PossiblyOld(value) => (&possibly_old, Some(value)),
            SalvagedValue::Unreadable => (&unreadable, None),
        };
        let mut row = json!({});
        insert_json_bytes(&mut row, "key", key);
        value.inspect(|value| insert_json_bytes(&mut row, "value", value));
        write_line(file, row.to_string())
    })?;
    report.in_doubt_xids.iter().try_for_each(|xid| write_line(&in_doubt, xid.to_string()))?;

    let files =
        [finish_file(current)?, finish_file(possibly_old)?, finish_file(unreadable)?, finish_file(in_doubt)?];
    fs::remove_dir_all(&sort_directory)?;
    File::open(&partial_directory)?.sync_all()?;
    fs::rename(&partial_directory, &output_directory)?;
    File::open(output_directory.join(".."))?.sync_all()?;
    bar.finish_and_clear();

    let [current_count, possibly_old_count, unreadable_count, in_doubt_count] = files.map(|(_, count)| count);
    if json {
        print_line(json!({
            "current_count": current_count,
            "possibly_old_count": possibly_old_count,
            "unreadable_count": unreadable_count,
            "in_doubt_count": in_doubt_count,
            "has_every_key": report.has_every_key,
        }))?;
    } else {
        print_table(["FILE", "LINES"], &files.map(|(name, count)| [name.into(), count.to_string()]))?;
    }
    let other_keys = match report.has_every_key {
        true if possibly_old_count + unreadable_count == 0 => return Ok(()),
        true => "the store has no other keys",
        false => "the lost records may have had other keys and branches",
    };
    Err(ExitStatus::DamagedStore.with_message(format!(
        "{output_directory:?} is written, but {possibly_old_count} rows may be old and {unreadable_count} are \
         unreadable; {other_keys}"
    )))
}
