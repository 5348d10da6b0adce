//! A copy of a data directory must not use the target of the original's `log/` or `index/` link.

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use crate::support::*;

fn copy_directory(flags: &str, source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg(flags).arg(source).arg(destination).status().unwrap().success());
}

#[tokio::test]
async fn a_copy_that_shares_the_target_of_a_link_is_refused_but_a_moved_directory_is_not() {
    for name in ["log", "index"] {
        let mut node = TestNode::start();
        try_put(&node.create_client(), "key", "value").await.unwrap();
        node.process.kill().unwrap();
        let original = node.process.data_directory.clone();
        let [target, copy, target_copy, moved] =
            ["target", "copy", "target-copy", "moved"].map(|extension| original.with_extension(extension));
        fs::rename(original.join(name), &target).unwrap();
        symlink(&target, original.join(name)).unwrap();
        let assert_served = async |node: &mut TestNode, directory: &Path| {
            node.process.data_directory = directory.into();
            node.process.start().unwrap();
            assert_eq!(try_get(&node.create_client(), "key").await.unwrap().as_deref(), Some("value"));
            node.process.kill().unwrap();
        };
        assert_served(&mut node, &original).await;

        copy_directory("-al", &original, &copy);
        node.process.data_directory = copy.clone();
        assert!(node.process.start().is_err(), "the copy serves the original's {name}/");
        assert!(fs::read_to_string(&node.process.log_path).unwrap().contains("its target belongs to"));

        copy_directory("-a", &target, &target_copy);
        fs::remove_file(copy.join(name)).unwrap();
        symlink(&target_copy, copy.join(name)).unwrap();
        assert_served(&mut node, &copy).await;
        fs::rename(&original, &moved).unwrap();
        assert_served(&mut node, &moved).await;
    }
}

#[tokio::test]
async fn offline_commands_on_a_copy_leave_the_target_of_its_link_unchanged() {
    let mut node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let backup = node.directory.path().join("backup");
    let back_up = |node: &TestNode, directory: &Path| {
        node.run_command(&["backup", "--backup-directory", directory.to_str().unwrap()])
    };
    back_up(&node, &backup).assert_success();
    node.process.kill().unwrap();
    let originals = [node.process.data_directory.clone(), backup.clone()];
    for original in &originals {
        fs::rename(original.join("log"), original.with_extension("target")).unwrap();
        symlink(original.with_extension("target"), original.join("log")).unwrap();
    }
    try_put(&node.crash_and_restart(), "key", "later value").await.unwrap();
    back_up(&node, &backup).assert_success();
    let [data_copy, backup_copy] = originals.map(|original| {
        copy_directory("-al", &original, &original.with_extension("copy"));
        original.with_extension("copy")
    });

    back_up(&node, &backup_copy).assert_failure(1, "its target belongs to");
    node.process.kill().unwrap();
    let [data_copy, backup] = [&data_copy, &backup].map(|path| path.to_str().unwrap());
    for command in [&["accept-data-loss"][..], &["restore", "--backup-directory", backup]] {
        run_xalog(&[command, &["--data-directory", data_copy]].concat())
            .assert_failure(1, "its target belongs to");
    }
}

#[tokio::test]
async fn a_running_node_does_not_change_a_directory_that_has_replaced_its_own() {
    let mut node = TestNode::start();
    try_put(&node.create_client(), "key", "old").await.unwrap();
    node.process.kill().unwrap();
    let path = node.process.data_directory.clone();
    let [old, current, reference] = ["old", "current", "reference"].map(|name| path.with_extension(name));
    copy_directory("-a", &path, &old);
    node.process.start().unwrap();
    try_put(&node.create_client(), "key", "current").await.unwrap();
    node.process.kill().unwrap();
    copy_directory("-a", &path, &reference);
    let swap_directories = |destination: &Path, source: &Path| {
        fs::rename(&path, destination).and_then(|()| fs::rename(source, &path)).unwrap();
    };
    swap_directories(&current, &old);
    node.process.start().unwrap();
    let client = node.create_client();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("old"));

    // The pause keeps the node from noticing the instant in which the path has no directory.
    node.process.pause().unwrap();
    swap_directories(&old, &current);
    node.process.resume().unwrap();
    let _ = try_put(&client, "key", "written beside the swap").await;
    // It has seen the other history, and would mark the current directory stale.
    drop(client);
    // The manifest is written soon after each commit.
    assert!(!node.process.wait_for_exit().unwrap().success());
    let comparison = Command::new("diff").arg("-r").args([&path, &reference]).output().unwrap();
    assert!(comparison.status.success(), "{comparison:?}");
    let output = fs::read_to_string(&node.process.log_path).unwrap();
    assert!(output.contains("was moved or replaced"), "{output}");
    node.process.start().unwrap();
    assert_eq!(try_get(&node.create_client(), "key").await.unwrap().as_deref(), Some("current"));
}
