//! Flipped bits, missing files and truncated files in a real data directory.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use xalog_client::{Client, ClientOptions, operation::*};
use xalog_launcher::process::run_command;
use xalog_proto::{BranchState, ErrorCode, GetBranchRequest};

use crate::{fixture::*, support::*};

const DAMAGED_KEY: &str = "row000100";

fn flip_bit(path: &Path, offset: usize) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 0x10], offset as u64).unwrap();
}

/// The file and offset of each copy of `bytes` in the log.
fn find_in_log(node: &TestNode, bytes: &[u8]) -> Vec<(PathBuf, usize)> {
    let find_in_file = |path: PathBuf| {
        let offset = fs::read(&path).ok()?.windows(bytes.len()).position(|window| window == bytes)?;
        Some((path, offset))
    };
    node.list_files("log", "").into_iter().filter_map(find_in_file).collect()
}

#[track_caller]
fn assert_names_location(message: &str, path: &Path) {
    assert!(message.contains(get_file_name(path)) && message.contains("offset"), "{path:?}: {message}");
}

/// Leaves sealed segments, index tables, a checkpoint and a tail. The branch `x` is in doubt.
async fn load_store(node: &TestNode) -> Rows {
    let client = node.create_client();
    let mut rows = create_rows("row", 300, 1000);
    commit_operations(&client, create_puts(&rows)).await.unwrap();
    prepare_branch(&client, "x", vec![put("x", "x"), scan("gap", "gaq", 0)]).await;
    prepare_branch(&client, "deleter", vec![delete("row000007")]).await;
    client.commit(create_commit("deleter")).await.unwrap();
    run_churn(node).await;
    for (key, value) in create_rows("tail", 20, 1000) {
        try_put(&client, &key, value.clone()).await.unwrap();
        rows.insert(key, value);
    }
    rows.remove("row000007");
    rows.insert("x".into(), "x".into());
    rows
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit(usize),
    Truncated(usize),
    Missing,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    None,
    FailedRead,
    RefusedStart,
}

/// Returns `Err` if the node cannot answer now, so that the audit has to start again.
async fn audit_store(client: &Client, rows: &Rows, path: &Path) -> Result<Effect, ()> {
    let check_error = |error: xalog_client::ClientError| assert!(error.is_retryable(), "{error}");
    let request = GetBranchRequest { xid: Some(create_xid("deleter")) };
    assert_eq!(client.get_branch(request).await.map_err(check_error)?.state(), BranchState::Committed);
    client.commit(create_commit("x")).await.map_err(check_error)?;
    assert_eq!(client.read_value("row000007").await.map_err(check_error)?, None);
    let mut effect = Effect::None;
    for (key, result) in rows.keys().zip(join_all(rows.keys().map(|key| client.read_value(&**key))).await) {
        match result {
            Ok(value) => assert!(value.as_ref() == Some(&rows[key]), "{key} has the wrong value"),
            Err(error) if error.get_code() == Some(ErrorCode::DataCorrupted) => {
                assert_names_location(&error.to_string(), path);
                effect = Effect::FailedRead;
            }
            result => drop(result.map_err(check_error)?),
        }
    }
    Ok(effect)
}

async fn start_and_audit(node: &mut TestNode, rows: &Rows, path: &Path) -> Effect {
    fs::write(&node.process.log_path, "").unwrap();
    let mut effect = node.process.start().err().map(|_| Effect::RefusedStart);
    let options = ClientOptions { wait_for_ready: false, ..build_client_options() };
    let client = Client::new(&node.process.get_endpoint(), options).unwrap();
    wait_until("the node answers or exits", async || {
        if let Some(status) = node.process.poll_exit().unwrap() {
            assert!(status.code().is_some_and(|code| code != 0 && code != 101), "{status}");
            effect = Some(Effect::RefusedStart);
        } else if effect.is_none() {
            effect = audit_store(&client, rows, path).await.ok();
        }
        effect.is_some()
    })
    .await;
    if effect == Some(Effect::RefusedStart) {
        assert_names_location(&node.process.read_log_tail(), path);
    }
    node.process.kill().unwrap();
    effect.unwrap()
}

fn measure_used_length(path: &Path) -> usize {
    let bytes = fs::read(path).unwrap();
    // Copies of batches follow the end of the log. Each batch ends with the tag that starts its segment.
    let tag =
        bytes.first_chunk::<8>().filter(|tag| get_file_name(path).starts_with("head") && **tag != [0; 8]);
    match tag {
        Some(tag) => bytes.windows(8).rposition(|window| window == tag).unwrap() + 8,
        None => bytes.iter().rposition(|byte| *byte != 0).map_or(1, |index| index + 1),
    }
}

#[tokio::test]
async fn damage_to_any_file_gives_right_answers_or_an_error_that_names_it() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let rows = load_store(&node).await;
    assert!(node.process.stop().unwrap().success());
    let (original, copy) = (node.process.data_directory.clone(), node.directory.path().join("copy"));
    // It is allocated again, and copying it would take most of the time.
    fs::remove_file(original.join("reserve")).unwrap();
    let mut paths = [node.list_files("log", ""), node.list_files("index", "")].concat();
    paths.retain(|path| path.is_file());
    let value_locations = ["row000100", "tail000010"].map(|key| find_in_log(&node, &rows[key])).concat();
    node.process.data_directory = copy.clone();
    let (mut random, mut effects) = (StdRng::seed_from_u64(6), BTreeSet::new());
    for path in &paths {
        let is_derived = path.starts_with(original.join("index"));
        let length = measure_used_length(path);
        let mut offsets = vec![0, 50 % length, length - 1, random.random_range(0..length)];
        offsets
            .extend(value_locations.iter().filter(|(other, _)| other == path).map(|(_, offset)| offset + 9));
        let flips = offsets.into_iter().map(Damage::FlippedBit);
        // The last of these removes only whole batches that no checkpoint covers.
        let truncations = [0, length / 2, length.saturating_sub(10 * 4096)].map(Damage::Truncated);
        for damage in flips.chain(truncations).chain([Damage::Missing]) {
            // A restart reads little of the log, so it is damaged a second time for a rebuild.
            for rebuilds in [false, true].into_iter().filter(|rebuilds| !(is_derived && *rebuilds)) {
                let _ = fs::remove_dir_all(&copy);
                run_command(Command::new("cp").arg("-r").args([&original, &copy])).unwrap();
                let path = copy.join(path.strip_prefix(&original).unwrap());
                match damage {
                    Damage::FlippedBit(offset) => flip_bit(&path, offset),
                    Damage::Truncated(length) => {
                        fs::write(&path, &fs::read(&path).unwrap()[..length]).unwrap()
                    }
                    Damage::Missing => fs::remove_file(&path).unwrap(),
                }
                if rebuilds {
                    fs::remove_dir_all(copy.join("index")).unwrap();
                }
                print!("{} {damage:?}, rebuilds {rebuilds}: ", get_file_name(&path));
                let effect = start_and_audit(&mut node, &rows, &path).await;
                println!("{effect:?}");
                assert!(!is_derived || effect == Effect::None);
                effects.insert(effect);
            }
        }
    }
    assert_eq!(effects.len(), 3, "{effects:?}");
}

#[tokio::test]
async fn index_damage_is_repaired_while_the_node_serves_everything_else() {
    let mut node = TestNode::start();
    let mut rows = create_rows("row", 60_000, 20);
    commit_operations(&node.create_client(), create_puts(&rows)).await.unwrap();
    node.clean_log().await;
    let deleted_keys =
        Vec::from_iter(rows.extract_if(.., |key, _| key.ends_with("77")).map(|(key, _)| delete(key)));
    commit_operations(&node.create_client(), deleted_keys).await.unwrap();
    for deletes_files in [false, true] {
        let name = format!("~x{deletes_files}");
        prepare_branch(&node.create_client(), &name, vec![put(&*name, "1")]).await;
        node.clean_log().await;
        node.process.kill().unwrap();
        let get_length = |path: &PathBuf| path.metadata().unwrap().len() as usize;
        let table_paths = node.list_files("index", "0");
        if deletes_files {
            table_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        } else {
            let path = table_paths.into_iter().max_by_key(get_length).unwrap();
            flip_bit(&path, get_length(&path) / 2);
        }
        // No repair can finish before this bit of a record's metadata is flipped back.
        let (segment_path, key_offset) = find_in_log(&node, DAMAGED_KEY.as_bytes()).remove(0);
        flip_bit(&segment_path, key_offset);
        let client = node.crash_and_restart();
        let error = assert_refused(visit_rows(&client, "", "~", |_, _| ()).await, ErrorCode::Overloaded);
        assert!(error.retryable && error.retry_after_us > 0 && error.message.contains(".table"), "{error:?}");
        let incarnation = client.get_history_point().unwrap().incarnation;
        assert_eq!(list_in_doubt(&client).await, [&*name]);
        assert_refused(try_get(&client, &name).await, ErrorCode::LockConflict);
        client.commit(create_commit(&name)).await.unwrap();
        assert_eq!(try_get(&client, &name).await.unwrap().as_deref(), Some("1"));
        if !deletes_files {
            assert!(client.read_value("row000001").await.unwrap().as_ref() == Some(&rows["row000001"]));
            commit_operations(&client, vec![delete("row000002")]).await.unwrap();
            rows.remove("row000002");
        }
        assert!(node.get_metric("damaged_index_tables").await > 0);

        flip_bit(&segment_path, key_offset);
        wait_until("the repair ends", async || node.get_metric("damaged_index_tables").await == 0).await;
        assert_rows(&client, &rows).await;
        assert_eq!(client.get_history_point().unwrap().incarnation, incarnation);
    }
    assert_rows(&node.crash_and_rebuild(), &rows).await;
}

#[tokio::test]
async fn a_damaged_value_fails_only_its_own_reads_and_keeps_its_segment_from_the_cleaner() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    let mut rows = create_rows("row", 200, 1000);
    commit_operations(&client, create_puts(&rows)).await.unwrap();
    let in_doubt_rows = create_rows("x", 2, 1000);
    prepare_branch(&client, "x", create_puts(&in_doubt_rows)).await;
    rows.extend(in_doubt_rows);
    let damaged_keys = [DAMAGED_KEY, "x000000"];
    let original_paths = damaged_keys.map(|key| {
        let (path, offset) = find_in_log(&node, &rows.remove(key).unwrap()).remove(0);
        flip_bit(&path, offset + 500);
        path
    });
    let result = client.read_value(DAMAGED_KEY).await;
    assert_names_location(&assert_refused(result, ErrorCode::DataCorrupted).message, &original_paths[0]);

    run_churn(&node).await;
    // A start deletes the files that were waiting to be recycled.
    node.crash_and_restart().commit(create_commit("x")).await.unwrap();
    assert!(original_paths.iter().all(|path| path.exists()), "the cleaner has moved a damaged value");
    for rebuilds in [false, true] {
        run_churn(&node).await;
        let client = if rebuilds { node.crash_and_rebuild() } else { node.crash_and_restart() };
        for (key, path) in damaged_keys.iter().zip(&original_paths) {
            let error = assert_refused(client.read_value(*key).await, ErrorCode::DataCorrupted);
            assert_names_location(&error.message, path);
        }
        for (key, value) in &rows {
            assert!(client.read_value(&**key).await.unwrap().as_ref() == Some(value));
        }
        assert_refused(visit_rows(&client, "", "~", |_, _| ()).await, ErrorCode::DataCorrupted);
    }
    let client = node.create_client();
    commit_operations(&client, vec![put(DAMAGED_KEY, "repaired"), delete("x000000")]).await.unwrap();
    rows.insert(DAMAGED_KEY.into(), "repaired".into());
    assert_rows(&client, &rows).await;
}

#[tokio::test]
async fn the_cleaner_keeps_and_reports_a_segment_whose_framing_is_damaged() {
    let mut node = TestNode::start_with(&SMALL_SEGMENTS);
    let client = node.create_client();
    let rows = create_rows("row", 200, 1000);
    commit_operations(&client, create_puts(&rows)).await.unwrap();
    // The first copy of a key is in the record's metadata, which precedes its values.
    let (path, offset) = find_in_log(&node, DAMAGED_KEY.as_bytes()).remove(0);
    flip_bit(&path, offset);
    run_churn(&node).await;
    assert_eq!(node.get_metric("damaged_segments").await, 1);
    assert_names_location(&fs::read_to_string(&node.process.log_path).unwrap(), &path);
    assert_rows(&node.crash_and_restart(), &rows).await;
}
