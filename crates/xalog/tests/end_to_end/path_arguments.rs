//! No argument takes a URL for a path.

use std::{fs, path::Path, process::Command};

use crate::support::*;

fn run_in_directory(directory: &Path, arguments: &[&str], variables: &[(&str, &str)]) -> CommandResult {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).args(arguments).envs(variables.iter().copied()).output().unwrap().into()
}

#[test]
fn a_url_is_refused_and_creates_nothing() {
    let (node, directory) = (TestNode::start(), create_directory());
    let endpoint = node.process.get_endpoint();
    for url in ["s3://bucket/x", "s3:/bucket/x", " gs://bucket", "FILE:///x", "git+ssh://host/x"] {
        for arguments in [
            &["backup", "--backup-directory", url][..],
            &["restore", "--backup-directory", "backup", "--data-directory", url],
            &["export", url],
            &["import", url],
            &["resolve", "--directory", url],
            &["init"],
        ] {
            let variables = [("XALOG_ENDPOINT", &*endpoint), ("XALOG_DATA_DIRECTORY", url)];
            run_in_directory(directory.path(), arguments, &variables).assert_failure(2, "not a URL");
        }
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn a_path_may_contain_a_colon() {
    let directory = create_directory();
    for path in ["./s3:/bucket", "backup-10:30/store", "zone/a:/store"] {
        run_in_directory(directory.path(), &["init", "--data-directory", path], &[]).assert_success();
        assert!(directory.path().join(path).join("log/identity").exists());
    }
}
