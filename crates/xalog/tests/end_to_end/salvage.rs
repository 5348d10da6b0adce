//! `xalog salvage`, against a model of every value that each key has had.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use xalog_client::operation;

use crate::support::*;

type Rows = BTreeMap<String, Option<String>>;

struct Fixture {
    node: TestNode,
    /// Oldest first. `None` is a delete.
    versions: BTreeMap<String, Vec<Option<String>>>,
}

struct Salvage {
    summary: serde_json::Value,
    current: Rows,
    possibly_old: Rows,
}

fn read_rows(path: &Path) -> Rows {
    let parse_row = |line: &str| {
        let row: serde_json::Value = serde_json::from_str(line).unwrap();
        (row["key"].as_str().unwrap().into(), row["value"].as_str().map(String::from))
    };
    let text = fs::read_to_string(path).unwrap();
    let rows: Rows = text.lines().map(parse_row).collect();
    assert_eq!(rows.len(), text.lines().count(), "{path:?} repeats a key");
    rows
}

impl Fixture {
    /// The backup has cleaned segments, records after its checkpoint, commits far from their prepare records,
    /// rollbacks and one branch in doubt.
    async fn create_backup() -> Self {
        let node = TestNode::start_with(&["--segment-size=64KiB"]);
        let (client, mut random) = (node.create_client(), StdRng::seed_from_u64(1));
        let mut fixture = Self { node, versions: BTreeMap::new() };
        prepare_branch(&client, "in-doubt", vec![operation::put("undecided", "value")]).await;
        for round in 0..8 {
            let mut branches = Vec::new();
            for index in 0..8 {
                let (name, mut writes) = (format!("{round}-{index}"), Rows::new());
                for _ in 0..4 {
                    let value = random.random_bool(0.8).then(|| format!("{name}{}", "v".repeat(2000)));
                    writes.insert(format!("key-{index}-{}", random.random_range(0..10)), value);
                }
                let to_operation = |(key, value): (String, Option<String>)| match value {
                    Some(value) => operation::put(key, value),
                    None => operation::delete(key),
                };
                prepare_branch(&client, &name, writes.clone().into_iter().map(to_operation).collect()).await;
                branches.push((name, writes));
            }
            let (rolled_back_name, _) = branches.swap_remove(round);
            let xid = Some(create_xid(&rolled_back_name));
            client.rollback(xalog_proto::RollbackRequest { xid, ..Default::default() }).await.unwrap();
            for (name, writes) in branches {
                client.commit(create_commit(&name)).await.unwrap();
                writes
                    .into_iter()
                    .for_each(|(key, value)| fixture.versions.entry(key).or_default().push(value));
            }
            if round == 4 {
                fixture.node.run_command(&["clean"]).assert_success();
            }
        }
        let backup_directory = fixture.get_path("backup");
        fixture
            .node
            .run_command(&["backup", "--backup-directory", backup_directory.to_str().unwrap()])
            .assert_success();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.node.directory.path().join(name)
    }

    fn get_latest_rows(&self) -> Rows {
        let rows = self.versions.iter().map(|(key, values)| (key.clone(), values.last().unwrap().clone()));
        rows.filter(|(_, value)| value.is_some()).collect()
    }

    /// Salvages a damaged copy of the backup, and checks every claim of the output.
    fn salvage_copy(&self, description: &str, damage_copy: impl FnOnce(&Path)) -> Salvage {
        let [copy, output_directory] = ["copy", "output"].map(|name| self.get_path(name));
        for directory in [&copy, &output_directory].into_iter().filter(|directory| directory.exists()) {
            fs::remove_dir_all(directory).unwrap();
        }
        assert!(
            Command::new("cp").arg("-r").args([&self.get_path("backup"), &copy]).status().unwrap().success()
        );
        damage_copy(&copy);
        let checksums = compute_file_checksums(&copy);
        let [source, destination] = [&copy, &output_directory].map(|path| path.to_str().unwrap());
        let result = run_xalog(&["salvage", "--json", "--backup-directory", source, destination]);
        assert!(output_directory.exists(), "{description}: {result:?}");
        assert_eq!(compute_file_checksums(&copy), checksums, "{description}");

        let [current, possibly_old, unreadable] = ["current", "possibly-old", "unreadable"]
            .map(|name| read_rows(&output_directory.join(name).with_extension("jsonl")));
        let latest_rows = self.get_latest_rows();
        for (key, value) in &current {
            assert!(latest_rows.get(key) == Some(value), "{description}: {key} is not current");
        }
        for (key, value) in &possibly_old {
            assert!(self.versions[key].contains(value), "{description}: {key} never had this value");
        }
        let summary: serde_json::Value = serde_json::from_str(&result.stdout).unwrap();
        let has_every_key = summary["has_every_key"] == true;
        if has_every_key {
            let mut keys =
                Vec::from_iter([&current, &possibly_old, &unreadable].into_iter().flat_map(Rows::keys));
            keys.sort();
            assert_eq!(keys, Vec::from_iter(latest_rows.keys()), "{description}");
            let in_doubt = fs::read_to_string(output_directory.join("in-doubt.txt")).unwrap();
            assert_eq!(in_doubt, format!("{}\n", create_xid("in-doubt")), "{description}");
        }
        let expected_code = if has_every_key && current == latest_rows { 0 } else { 8 };
        assert_eq!(result.exit_code, Some(expected_code), "{description}: {result:?}");
        Salvage { summary, current, possibly_old }
    }
}

#[tokio::test]
async fn damage_to_any_segment_loses_only_its_rows_and_no_old_row_passes_as_current() {
    let fixture = Fixture::create_backup().await;
    let entries = fs::read_dir(fixture.get_path("backup/log")).unwrap();
    let mut names: Vec<String> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.retain(|name| name.ends_with(".segment"));
    assert!(names.iter().any(|name| name.starts_with("sealed")), "the log is not cleaned: {names:?}");
    let (mut indexed_loss_count, mut unindexed_proof_count) = (0, 0);
    for name in &names {
        let text = String::from_utf8_lossy(&fs::read(fixture.get_path("backup/log").join(name)).unwrap())
            .into_owned();
        // The cleaner compresses the decisions that it copies, so their XIDs need not be in the text.
        let backup = fixture.get_path("backup").display().to_string();
        let dump = run_xalog(&["dump", "--data-directory", &backup, "--segment", name]).assert_success();
        for (damage, has_index) in
            ["missing", "short", "zeroed"].into_iter().flat_map(|kind| [(kind, true), (kind, false)])
        {
            let description = format!("{name} is {damage}, has_index={has_index}");
            let salvage = fixture.salvage_copy(&description, |copy| {
                let path = copy.join("log").join(name);
                let file = fs::File::options().write(true).open(&path).unwrap();
                match damage {
                    "missing" => fs::remove_file(path).unwrap(),
                    "short" => file.set_len(10_000).unwrap(),
                    _ => file.write_all_at(&[0; 8192], 8192).unwrap(),
                }
                if !has_index {
                    fs::remove_dir_all(copy.join("index")).unwrap();
                }
            });
            for (key, value) in fixture.get_latest_rows() {
                // A value starts with its branch's name, which the commit has too.
                let branch_name = &value.as_ref().unwrap()[..3];
                let is_affected =
                    text.contains(branch_name) || dump.contains(&create_xid(branch_name).to_string());
                let found = salvage.current.get(&key).or(salvage.possibly_old.get(&key));
                assert!(is_affected || found == Some(&value), "{description}: {key} is readable");
            }
            let has_every_key = salvage.summary["has_every_key"] == true;
            indexed_loss_count += usize::from(has_every_key && salvage.summary["unreadable_count"] != 0);
            unindexed_proof_count += usize::from(!has_every_key && !salvage.current.is_empty());
        }
    }
    assert!(indexed_loss_count > 0 && unindexed_proof_count > 0, "one of the two proofs was never used");
}

#[tokio::test]
async fn without_a_manifest_every_row_may_be_old() {
    let fixture = Fixture::create_backup().await;
    for paths in [&["log/manifest"][..], &["log/manifest", "index/checkpoint"]] {
        let salvage = fixture.salvage_copy(&format!("{paths:?}"), |copy| {
            paths.iter().for_each(|path| fs::remove_file(copy.join(path)).unwrap())
        });
        assert!(salvage.current.is_empty() && salvage.possibly_old == fixture.get_latest_rows());
    }
}

#[tokio::test]
async fn the_output_can_be_imported_and_is_never_overwritten() {
    let fixture = Fixture::create_backup().await;
    for has_index in [true, false] {
        let salvage = fixture.salvage_copy("an intact log", |copy| {
            if !has_index {
                fs::remove_dir_all(copy.join("index")).unwrap();
            }
        });
        assert!(salvage.current == fixture.get_latest_rows());
    }
    let [copy, output_directory, rows_path] =
        ["copy", "output", "output/current.jsonl"].map(|name| fixture.get_path(name).display().to_string());
    run_xalog(&["salvage", "--data-directory", &copy, &output_directory]).assert_failure(4, "exists");
    let new_node = TestNode::start();
    new_node.run_command(&["import", &rows_path]).assert_success();
    let client = new_node.create_client();
    for (key, values) in &fixture.versions {
        assert!(try_get(&client, key).await.unwrap() == *values.last().unwrap(), "{key}");
    }
}
