//! `xalog-harness` on real node processes. Cargo builds `xalog` only for that package's tests, so one of its test
//! targets has this name too: run `cargo test --workspace --test local_clusters`.

mod bench;
mod bench_storage;
mod chaos;

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use xalog_launcher::process::run_command;

const HARNESS_EXECUTABLE: &str = env!("CARGO_BIN_EXE_xalog-harness");

fn get_xalog_path() -> PathBuf {
    Path::new(HARNESS_EXECUTABLE).with_file_name("xalog")
}

#[test]
fn harness_without_a_neighbouring_xalog_needs_the_option() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let harness_path = directory.path().join("xalog-harness");
    fs::hard_link(HARNESS_EXECUTABLE, &harness_path).unwrap();
    symlink(get_xalog_path(), directory.path().join("other-xalog")).unwrap();
    let mut command = Command::new(harness_path);
    command.args("bench-backup --nodes 2 --rate 100 --rounds 1 --warm-up 100ms".split(' '));

    let error = run_command(command.current_dir(&directory)).unwrap_err().to_string();
    assert!(error.contains("status: 2") && error.contains("set --xalog-binary"), "{error}");
    assert_eq!(run_command(command.arg("--xalog-binary=other-xalog")).unwrap().lines().count(), 1);
}
