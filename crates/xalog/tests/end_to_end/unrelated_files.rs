//! No command deletes or overwrites a file that it did not create.

use std::{fs, path::Path};

use crate::support::*;

const CONTENT: &str = "unrelated content";

fn create_file(path: &Path) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, CONTENT).unwrap();
}

/// Runs `arguments` on a directory that has only the file `name`.
#[track_caller]
fn assert_directory_refused(node: &TestNode, arguments: &[&str], name: &str, expected_code: i32) {
    let directory = create_directory();
    create_file(&directory.path().join(name));
    let expected_checksums = compute_file_checksums(directory.path());
    node.run_command(&[arguments, &[directory.path().to_str().unwrap()]].concat())
        .assert_failure(expected_code, &format!("{name}\" exists"));
    assert_eq!(compute_file_checksums(directory.path()), expected_checksums);
}

#[tokio::test]
async fn backup_and_restore_need_an_empty_directory_and_keep_files_that_are_added_later() {
    let node = TestNode::start();
    try_put(&node.create_client(), "key", "value").await.unwrap();
    let backup_directory = node.directory.path().join("backup");
    let flag = format!("--backup-directory={}", backup_directory.display());
    fs::create_dir_all(backup_directory.join("lost+found")).unwrap();
    node.run_command(&["backup", &flag]).assert_success();

    let names =
        ["notes.txt", "log/upload.partial", "log/a.b.staged", "index/rates.table", "index/2027.table"];
    for name in names {
        assert_directory_refused(&node, &["backup", "--backup-directory"], name, 4);
        assert_directory_refused(&node, &["restore", &flag, "--data-directory"], name, 4);
        create_file(&backup_directory.join(name));
    }
    node.run_command(&["backup", &flag]).assert_success();
    for name in names {
        assert_eq!(fs::read_to_string(backup_directory.join(name)).expect(name), CONTENT);
    }
}

#[test]
fn a_new_store_refuses_a_directory_that_uses_one_of_its_file_names() {
    let node = TestNode::start();
    let peer_flag = format!("--peer={}", node.process.get_endpoint());
    for name in ["reserve", "index/checkpoint", "index/00000001.table"] {
        assert_directory_refused(&node, &["init", "--data-directory"], name, 1);
        let arguments =
            ["serve", "--listen=127.0.0.1:0", "--advertise=127.0.0.1:1", &peer_flag, "--data-directory"];
        assert_directory_refused(&node, &arguments, name, 4);
    }
    assert_directory_refused(&node, &["init", "--data-directory"], "log/manifest", 1);
}
