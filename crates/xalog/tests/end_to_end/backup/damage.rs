//! Damage in a backup, or in the node from which it is taken.

use xalog_engine::{Environment, offline::find_earliest_log_end};
use xalog_log::{Manifest, SegmentId, metadata_file};

use super::*;
use crate::offline::find_bytes;

fn flip_bits((path, offset): (PathBuf, usize), mask: &[u8]) {
    let bytes = fs::read(&path).unwrap();
    let changed_bytes: Vec<u8> = bytes[offset..].iter().zip(mask).map(|(byte, bits)| byte ^ bits).collect();
    fs::File::options().write(true).open(path).unwrap().write_all_at(&changed_bytes, offset as u64).unwrap();
}

impl Fixture {
    /// The backup has a dead and a live value in a full segment, and an index that covers them.
    async fn start_with_backup() -> Self {
        let fixture = Self::start();
        let client = fixture.node.create_client();
        try_put(&client, "a-slot", "dead-value").await.unwrap();
        try_put(&client, "a-slot", "live-value").await.unwrap();
        put_rows(&client, b'a').await;
        fixture.node.run_command(&["checkpoint"]).assert_success();
        fixture.back_up().assert_success();
        fixture
    }

    /// The node has not noticed the damage.
    async fn start_with_damaged_table() -> Self {
        let fixture = Self::start();
        fixture.back_up().assert_success();
        try_put(&fixture.node.create_client(), "a-slot", "value").await.unwrap();
        fixture.node.run_command(&["checkpoint"]).assert_success();
        flip_bits(find_bytes(&fixture.node.process.data_directory, "table", "a-slot"), &[1]);
        fixture
    }

    fn verify_backup(&self) -> CommandResult {
        run_xalog(&["verify", "--backup-directory", self.backup_directory.to_str().unwrap()])
    }
}

#[tokio::test]
async fn a_backup_replaces_the_damaged_files_that_it_would_keep() {
    let fixture = Fixture::start_with_backup().await;
    flip_bits(find_bytes(&fixture.backup_directory, "segment", "live-value"), &[1]);
    flip_bits(find_bytes(&fixture.backup_directory, "table", "a-slot"), &[1]);
    fixture.verify_backup().assert_failure(8, "the log is damaged");
    let result = fixture.back_up();
    assert_eq!(result.stderr.matches("replaced a damaged part").count(), 2, "{result:?}");
    result.assert_success();
    fixture.verify_backup().assert_success();
}

#[tokio::test]
async fn a_backup_whose_end_is_unknown_is_not_overwritten() {
    let fixture = Fixture::start_with_backup().await;
    flip_bits((fixture.backup_directory.join("log/manifest"), 20), &[1]);
    let checksums = compute_file_checksums(&fixture.backup_directory);
    fixture.back_up().assert_failure(8, "may have records that the source lacks");
    assert_eq!(compute_file_checksums(&fixture.backup_directory), checksums);
}

#[tokio::test]
async fn a_damaged_value_under_a_valid_batch_checksum_fails_the_backup() {
    /// Adding the polynomial of CRC-32C to any five bytes of a batch keeps its checksum.
    const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let fixture = Fixture::start();
    let operations = vec![operation::put("a", "first-value"), operation::put("b", "other-value")];
    create_branch(&fixture.node.create_client(), "both").execute_and_commit(operations).await.unwrap();
    fixture.back_up().assert_success();
    try_put(&fixture.node.create_client(), "later", "value").await.unwrap();
    let find_value = |value| find_bytes(&fixture.node.process.data_directory, "segment", value);
    let (path, offset) = find_value("first-value").min(find_value("other-value"));
    // The bytes span both values, so that neither keeps its own checksum.
    flip_bits((path, offset + "first-value".len() - 2), &POLYNOMIAL);
    fixture.back_up().assert_failure(8, "head-000000000000.segment is damaged");
    fixture.verify_backup().assert_success();
}

#[tokio::test]
async fn a_damaged_table_of_the_node_never_enters_a_backup() {
    let fixture = Fixture::start_with_damaged_table().await;
    fixture.back_up().assert_failure(4, "would lose its own");
    fixture.verify_backup().assert_success();

    let mut fixture = Fixture::start_with_damaged_table().await;
    fixture.backup_directory.set_extension("new");
    fixture.back_up().assert_failure(0, "has every record but no index");
    fixture.verify_backup().assert_success();
    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    assert_eq!(try_get(&fixture.node.crash_and_restart(), "a-slot").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn a_damaged_backup_restores_its_intact_rows_with_the_status_that_verify_predicts() {
    let mut fixture = Fixture::start_with_backup().await;
    for (extension, pattern, verify_code, restore_code, message) in [
        ("segment", "dead-value", 10, 0, "no data is lost"),
        ("table", "a-slot", 10, 0, "has every record but no index"),
        ("segment", "live-value", 8, 8, "key a-slot"),
    ] {
        let location = find_bytes(&fixture.backup_directory, extension, pattern);
        flip_bits(location.clone(), &[1]);
        assert_eq!(fixture.verify_backup().exit_code, Some(verify_code));
        fixture.restore(pattern, &["--accept-data-loss"]).assert_failure(restore_code, message);
        let client = fixture.node.crash_and_restart();
        assert_eq!(try_get(&client, "row-0").await.unwrap(), Some("a".repeat(10_000)));
        match try_get(&client, "a-slot").await {
            result if restore_code == 0 => assert_eq!(result.unwrap().as_deref(), Some("live-value")),
            result => drop(assert_refused(result, ErrorCode::DataCorrupted)),
        }
        flip_bits(location, &[1]);
    }
}

#[tokio::test]
async fn a_backup_with_a_damaged_role_file_is_restored_and_repaired() {
    let mut fixture = Fixture::start_with_backup().await;
    let path = fixture.backup_directory.join("log/replica");
    let intact_bytes = fs::read(&path).unwrap();
    flip_bits((path.clone(), 20), &[1]);
    fixture.verify_backup().assert_success();
    fixture.back_up().assert_success();
    assert_eq!(fs::read(&path).unwrap(), intact_bytes);
    flip_bits((path, 20), &[1]);
    fixture.restore("restored", &["--accept-data-loss"]).assert_success();
    let client = fixture.node.crash_and_restart();
    assert_eq!(try_get(&client, "a-slot").await.unwrap().as_deref(), Some("live-value"));
}

#[tokio::test]
async fn verify_and_restore_both_refuse_a_backup_without_an_intact_role() {
    let mut fixture = Fixture::start_with_backup().await;
    let path = fixture.backup_directory.join("log/replica");
    fs::remove_file(path.with_extension("copy")).unwrap();
    flip_bits((path.clone(), 20), &[1]);
    fixture.verify_backup().assert_failure(8, "log/replica");
    fixture.restore("restored", &[]).assert_failure(8, "log/replica");
    fs::remove_file(path).unwrap();
    fixture.verify_backup().assert_failure(4, "holds no backup");
    fixture.restore("restored", &[]).assert_failure(4, "holds no backup");
}

#[tokio::test]
async fn a_node_repairs_the_damaged_table_that_a_fleet_backup_has_found() {
    let fixture = Fixture::start_with_damaged_table().await;
    let (endpoint, directory) =
        (fixture.node.process.get_endpoint(), fixture.backup_directory.with_extension("fleet"));
    let back_up_fleet = || {
        let directory = directory.to_str().unwrap();
        run_xalog(&[
            "backup",
            "--endpoints",
            &endpoint,
            "--hold-timeout=30s",
            "--backup-directory",
            directory,
        ])
    };
    back_up_fleet().assert_failure(4, "its index is damaged");
    wait_until("a fleet backup succeeds", async || back_up_fleet().exit_code == Some(0)).await;
}

#[tokio::test]
async fn a_backup_with_a_damaged_record_after_its_checkpoint_restores_its_earlier_records() {
    let mut fixture = Fixture::start_with_backup().await;
    for key in ["first-key", "damaged-key", "later-key"] {
        try_put(&fixture.node.crash_and_restart(), key, "value").await.unwrap();
    }
    fixture.back_up().assert_success();
    flip_bits(find_bytes(&fixture.backup_directory, "segment", "damaged-key"), &[1]);
    fixture.restore("restored", &["--accept-data-loss"]).assert_failure(8, "is restored up to record");
    assert!(fixture.node.process.start().unwrap_err().to_string().contains("accept-data-loss"));
    for subcommand in ["verify", "accept-data-loss"] {
        CommandResult::from(fixture.node.process.build_command(subcommand).output().unwrap())
            .assert_success();
    }
    fixture.node.process.start().unwrap();
    let client = fixture.node.create_client();
    for (key, expected) in [("a-slot", Some("live-value")), ("first-key", Some("value")), ("later-key", None)]
    {
        assert_eq!(try_get(&client, key).await.unwrap().as_deref(), expected, "{key}");
    }
}

#[tokio::test]
async fn a_backup_whose_last_segment_is_short_restores_its_earlier_records_and_names_their_damage() {
    let mut fixture = Fixture::start_with_backup().await;
    for key in ["first-key", "lost-key"] {
        try_put(&fixture.node.create_client(), key, "value").await.unwrap();
    }
    fixture.back_up().assert_success();
    flip_bits(find_bytes(&fixture.backup_directory, "segment", "live-value"), &[1]);
    let (path, offset) = find_bytes(&fixture.backup_directory, "segment", "lost-key");
    fs::File::options().write(true).open(path).unwrap().set_len(offset as u64).unwrap();
    let result = fixture.restore("restored", &[]);
    assert!(result.stderr.contains("a-slot"), "{result:?}");
    result.assert_failure(8, "is restored up to record");
    find_bytes(&fixture.node.process.data_directory, "segment", "first-key");
}

#[tokio::test]
async fn a_backup_that_lacks_its_first_segment_is_salvaged() {
    let mut fixture = Fixture::start_with_backup().await;
    let (segment_path, _) = find_bytes(&fixture.backup_directory, "segment", "live-value");
    let lost_text = String::from_utf8_lossy(&fs::read(&segment_path).unwrap()).into_owned();
    fs::remove_file(segment_path).unwrap();
    assert_eq!(fixture.restore("restored", &["--accept-data-loss"]).exit_code, Some(8));
    let output_directory = fixture.node.directory.path().join("salvaged");
    let [source, destination] =
        [&fixture.backup_directory, &output_directory].map(|path| path.to_str().unwrap());
    run_xalog(&["salvage", "--backup-directory", source, destination]).assert_failure(8, "no other keys");
    let read_output = |name| fs::read_to_string(output_directory.join(name)).unwrap();
    assert_eq!(read_output("current.jsonl").lines().count(), 100 - lost_text.matches("row-").count());
    assert!(read_output("unreadable.jsonl").contains("a-slot"));
}

#[tokio::test]
async fn a_backup_that_lacks_a_segment_before_its_checkpoint_restores_its_earlier_records() {
    const ROW_COUNT: usize = 200;
    let mut fixture = Fixture::start_with_backup().await;
    // New keys, because overwrites would start the cleaner.
    let client = fixture.node.create_client();
    let format_key = |index: usize| format!("later-row-{index:03}");
    for index in 0..ROW_COUNT {
        try_put(&client, &format_key(index), "b".repeat(10_000)).await.unwrap();
    }
    fixture.node.run_command(&["checkpoint"]).assert_success();
    fixture.back_up().assert_success();
    let (path, offset) = find_bytes(&fixture.backup_directory, "segment", &format_key(100));
    let is_in_segment =
        |index: &usize| find_bytes(&fixture.backup_directory, "segment", &format_key(*index)).0 == path;
    let first_index = (0..ROW_COUNT).find(is_in_segment).unwrap();
    for (name, segment_length, expected_row_count) in
        [("short", Some(offset), 100), ("missing", None, first_index)]
    {
        match segment_length {
            Some(length) => {
                fs::File::options().write(true).open(&path).unwrap().set_len(length as u64).unwrap()
            }
            None => fs::remove_file(&path).unwrap(),
        }
        fixture.restore(name, &["--accept-data-loss"]).assert_failure(8, "is restored up to record");
        assert!(fixture.node.process.start().unwrap_err().to_string().contains("accept-data-loss"));
        for subcommand in ["verify", "accept-data-loss"] {
            CommandResult::from(fixture.node.process.build_command(subcommand).output().unwrap())
                .assert_success();
        }
        fixture.node.process.start().unwrap();
        let client = fixture.node.create_client();
        assert_eq!(try_get(&client, "a-slot").await.unwrap().as_deref(), Some("live-value"));
        for index in 0..ROW_COUNT {
            let expected = (index < expected_row_count).then(|| "b".repeat(10_000));
            assert!(try_get(&client, &format_key(index)).await.unwrap() == expected, "{name}: row {index}");
        }
        try_put(&client, "new-key", "value").await.unwrap();
        assert!(try_get(&fixture.node.crash_and_restart(), "new-key").await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_segment_that_lacks_only_unused_bytes_is_restored_with_every_later_record() {
    const ROW_COUNT: usize = 12;
    let mut fixture = Fixture::start();
    let (client, value) = (fixture.node.create_client(), "b".repeat(40_000));
    for index in 0..ROW_COUNT {
        try_put(&client, &format!("row-{index:02}"), value.clone()).await.unwrap();
    }
    fixture.node.run_command(&["checkpoint"]).assert_success();
    fixture.back_up().assert_success();
    let (path, _) = find_bytes(&fixture.backup_directory, "segment", "row-03");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, bytes.strip_suffix(&[0; 4096]).expect("the last block is unused")).unwrap();

    fixture.restore("restored", &[]).assert_failure(8, "is restored up to record");
    for subcommand in ["verify", "accept-data-loss"] {
        CommandResult::from(fixture.node.process.build_command(subcommand).output().unwrap())
            .assert_success();
    }
    fixture.node.process.start().unwrap();
    try_put(&fixture.node.create_client(), "new-key", "value").await.unwrap();
    let client = fixture.node.crash_and_restart();
    for index in 0..ROW_COUNT {
        assert!(
            try_get(&client, &format!("row-{index:02}")).await.unwrap() == Some(value.clone()),
            "row {index}"
        );
    }
}

/// Returns the fixture after a restore that has failed. The damaged batch overwrites `a-slot`.
async fn restore_with_damaged_checkpoint_batch(is_cleaned: bool) -> Fixture {
    let mut fixture = Fixture::start_with_backup().await;
    try_put(&fixture.node.create_client(), "a-slot", "last-value").await.unwrap();
    fixture.node.run_command(&["checkpoint"]).assert_success();
    if is_cleaned {
        let client =
            xalog_client::AdminClient::new(&fixture.node.process.get_endpoint(), build_client_options());
        client.unwrap().clean_segments(vec![SegmentId::from_head_number(0).to_string()]).await.unwrap();
    }
    fixture.back_up().assert_success();
    let path = fixture.backup_directory.join("log/manifest");
    let manifest: Manifest = metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
    let position =
        find_earliest_log_end(&Environment::from_os(), &fixture.backup_directory.join("index"), &manifest);
    let batch = position.unwrap().unwrap().batch;
    let path = path.with_file_name(batch.segment.to_string());
    flip_bits((path, batch.offset as usize + 20), &[4]);
    assert_eq!(fixture.restore("restored", &["--accept-data-loss"]).exit_code, Some(8));
    fixture
}

#[tokio::test]
async fn a_backup_with_a_damaged_batch_at_its_checkpoint_restores_its_earlier_records() {
    let mut fixture = restore_with_damaged_checkpoint_batch(false).await;
    CommandResult::from(fixture.node.process.build_command("accept-data-loss").output().unwrap())
        .assert_success();
    fixture.node.process.start().unwrap();
    assert_eq!(
        try_get(&fixture.node.create_client(), "a-slot").await.unwrap().as_deref(),
        Some("live-value")
    );
}

/// The cleaner has dropped the value that the damaged record replaces, so the rest would lack the key.
#[tokio::test]
async fn a_cleaned_log_is_not_cut_before_its_checkpoint() {
    let fixture = restore_with_damaged_checkpoint_batch(true).await;
    assert!(!fixture.node.process.data_directory.join("log/manifest").exists());
}

#[tokio::test]
async fn an_export_that_meets_a_damaged_value_names_the_step_that_lets_it_resume() {
    let mut fixture = Fixture::start_with_backup().await;
    flip_bits(find_bytes(&fixture.node.process.data_directory, "segment", "live-value"), &[1]);
    let client = fixture.node.crash_and_restart();
    let path = fixture.node.directory.path().join("rows.jsonl");
    let export_rows = || fixture.node.run_command(&["export", path.to_str().unwrap()]);
    export_rows().assert_failure(8, "overwrite or delete");
    try_put(&client, "a-slot", "value").await.unwrap();
    export_rows().assert_success();
}

#[tokio::test]
async fn a_log_may_not_be_cut_once_the_cleaner_has_added_or_removed_a_segment_after_the_checkpoint() {
    let fixture = Fixture::start_with_backup().await;
    let path = fixture.backup_directory.join("log/manifest");
    let mut manifest: Manifest = metadata_file::decode(&fs::read(&path).unwrap(), &path).unwrap();
    let (environment, index_directory) = (Environment::from_os(), fixture.backup_directory.join("index"));
    let may_cut = |manifest: &Manifest| {
        find_earliest_log_end(&environment, &index_directory, manifest).unwrap().is_some()
    };
    assert!(may_cut(&manifest));
    let mut with_output = manifest.clone();
    with_output.segments.insert(SegmentId::from_sealed_number(manifest.next_sealed_number), 0);
    manifest.segments.remove(&SegmentId::from_head_number(0));
    assert!(!may_cut(&with_output) && !may_cut(&manifest));
}

#[tokio::test]
async fn a_backup_that_lacks_its_first_segment_restores_the_rows_of_the_others() {
    let mut fixture = Fixture::start_with_backup().await;
    let (path, offset) = find_bytes(&fixture.backup_directory, "segment", "live-value");
    for (name, segment_length) in [("short", Some(100)), ("missing", None)] {
        assert!(segment_length < Some(offset as u64));
        match segment_length {
            Some(length) => fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap(),
            None => fs::remove_file(&path).unwrap(),
        }
        fixture.restore(name, &["--accept-data-loss"]).assert_failure(8, "is restored with damage");
        assert_eq!(fs::metadata(&path).ok().map(|metadata| metadata.len()), segment_length);
        let client = fixture.node.crash_and_restart();
        assert_refused(try_get(&client, "a-slot").await, ErrorCode::DataCorrupted);
        let mut intact_count = 0;
        for index in 0..100 {
            match try_get(&client, &format!("row-{index}")).await {
                Ok(value) => intact_count += usize::from(value.unwrap() == "a".repeat(10_000)),
                result => drop(assert_refused(result, ErrorCode::DataCorrupted)),
            }
        }
        assert!(intact_count > 50, "{name}: {intact_count} rows are intact");
    }
}

/// `journal/bugs/missing-segment-restores-nothing.md` describes this open bug.
#[tokio::test]
#[should_panic(expected = "nothing is restored")]
async fn a_backup_that_lacks_its_first_segment_and_its_index_restores_the_rows_of_the_others() {
    let mut fixture = Fixture::start_with_backup().await;
    fs::remove_file(find_bytes(&fixture.backup_directory, "segment", "live-value").0).unwrap();
    fs::remove_dir_all(fixture.backup_directory.join("index")).unwrap();
    assert_eq!(fixture.restore("restored", &["--accept-data-loss"]).exit_code, Some(8));
    assert!(fixture.node.process.data_directory.join("log/manifest").exists(), "nothing is restored");
}
