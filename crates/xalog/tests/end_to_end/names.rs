//! Host names whose lookups take longer than every connection timeout.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use crate::support::{group::TestGroup, *};

fn build_slow_lookup_library(directory: &Path) -> PathBuf {
    let library_path = directory.join("slow_lookup.so");
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/slow_lookup.c");
    let status = Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path).status();
    assert!(status.unwrap().success());
    library_path
}

#[tokio::test]
async fn a_command_waits_for_slow_lookups_and_names_an_unknown_host() {
    let group = TestGroup::start().await;
    let library_path = build_slow_lookup_library(group.directory.path());
    let run_put = |endpoint: &str| {
        let mut command = Command::new(EXECUTABLE);
        command.args(["put", "key", "value", "--endpoint", &endpoint.replace("127.0.0.1", "member_1.test")]);
        CommandResult::from(command.env("LD_PRELOAD", &library_path).output().unwrap())
    };
    run_put(&group.get_endpoint()).assert_success();
    run_put(&group.members[group.wait_for_leader().await].get_endpoint()).assert_success();
    run_put("unknown.test:1+unknown.test:2").assert_failure(6, "host \"unknown.test\"");
}
