//! Host names whose lookups take longer than every connection timeout.

use std::process::Command;

use crate::support::{group::TestGroup, *};

#[tokio::test]
async fn a_command_waits_for_slow_lookups_and_names_an_unknown_host() {
    let group = TestGroup::start().await;
    let library_path = build_preload_library("slow_lookup", group.directory.path());
    let run_put = |endpoint: &str| {
        let mut command = Command::new(EXECUTABLE);
        command.args(["put", "key", "value", "--endpoint", &endpoint.replace("127.0.0.1", "member_1.test")]);
        CommandResult::from(command.env("LD_PRELOAD", &library_path).output().unwrap())
    };
    run_put(&group.get_endpoint()).assert_success();
    run_put(&group.members[group.wait_for_leader().await].get_endpoint()).assert_success();
    run_put("unknown.test:1+unknown.test:2").assert_failure(6, "host \"unknown.test\"");
}

fn create_group_with_slow_lookups(process_count: usize) -> TestGroup {
    let mut group = TestGroup::create(process_count);
    let library_path = build_preload_library("slow_lookup", group.directory.path());
    let script_path = group.directory.path().join("xalog");
    let script = format!("#!/bin/sh\nLD_PRELOAD={library_path:?} exec {EXECUTABLE:?} \"$@\"");
    // Another test's fork would inherit a descriptor of this process, and the script could not be executed.
    let mut command = Command::new("sh");
    command.args(["-c", "printf %s \"$0\" > \"$1\" && chmod +x \"$1\"", &script]).arg(&script_path);
    assert!(command.status().unwrap().success());
    for member in &mut group.members {
        member.executable = script_path.clone();
        member.serve_arguments.push(format!("--advertise={}", member.get_endpoint()));
        for argument in &mut member.serve_arguments {
            *argument = argument.replace("127.0.0.1", "localhost");
        }
    }
    group
}

#[tokio::test]
async fn members_with_slow_lookups_fail_over() {
    let mut group = create_group_with_slow_lookups(3);
    group.start_members().await;
    try_put(&group.connect_to_leader().await, "key", "value").await.unwrap();
    let leader_index = group.wait_for_leader().await;
    group.members[leader_index].kill().unwrap();
    assert_eq!(try_get(&group.connect_to_leader().await, "key").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn add_member_waits_for_the_first_lookup_of_the_new_name() {
    let mut group = create_group_with_slow_lookups(4);
    let address = group.members[3].get_endpoint().replace("127.0.0.1", "learner.test");
    *group.members[3].serve_arguments.last_mut().unwrap() = format!("--advertise={address}");
    group.start_members().await;
    group.members[3].start().unwrap();
    let leader_index = group.wait_for_leader().await;
    group.run_command(leader_index, &["add-member", "--learner", &address]).assert_success();
}
