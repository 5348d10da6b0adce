use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, UNIX_EPOCH},
};

use futures::TryStreamExt;
use tempfile::TempDir;
use xalog_archive::{Archive, RestorePoint};
use xalog_client::{
    Client, Snapshot,
    operation::{delete, increment, put},
};
use xalog_log::StoreId;
use xalog_proto::Scan;

use crate::support::*;

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub fn format_time(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_time_ms)).to_string()
}

pub struct TestArchive {
    pub directory: TempDir,
    pub url: String,
    pub variables: Vec<(&'static str, String)>,
}

impl Drop for TestArchive {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.read_log());
        }
    }
}

impl TestArchive {
    pub fn create() -> Self {
        let directory = create_directory();
        let url = directory.path().join("archive").to_str().unwrap().to_owned();
        fs::create_dir(&url).unwrap();
        Self { directory, url, variables: Vec::new() }
    }

    pub fn open_reader(&self) -> Archive {
        Archive::open(&self.url).unwrap()
    }

    pub fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.env_clear().envs(self.variables.clone()).args([subcommand, "--archive", &self.url]);
        command
    }

    pub fn start_archiver(&self, endpoints: &[String], arguments: &[&str]) -> ChildProcess {
        let mut command = self.build_command("archive");
        command
            .args(["--endpoints", &endpoints.join(",")])
            .env("XALOG_ROUND_INTERVAL", "50ms")
            .args(arguments);
        command.arg("--staging-directory").arg(self.directory.path());
        ChildProcess::start(&mut command, &self.directory.path().join("archiver.log"))
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("archiver.log")).unwrap_or_default()
    }

    pub async fn wait_for_message(&self, message: &str) {
        wait_until(message, async || self.read_log().contains(message)).await;
    }

    pub fn run_verify(&self) -> CommandResult {
        self.build_command("verify").arg("--json").output().unwrap().into()
    }

    /// Returns a point whose positions were all read after this call began.
    pub async fn wait_for_restore_point(&self) -> RestorePoint {
        let (reader, mut point) = (self.open_reader(), None);
        let running_round_number = reader.find_round_numbers().await.unwrap().end() + 1;
        wait_until("the present is restorable", async || {
            point = reader.find_latest_point().await.unwrap();
            point.is_some_and(|point| point.round.number > running_round_number)
        })
        .await;
        point.unwrap()
    }

    pub fn get_plan_path(&self) -> PathBuf {
        self.directory.path().join("plan.json")
    }

    pub fn read_plan(&self) -> serde_json::Value {
        serde_json::from_slice(&fs::read(self.get_plan_path()).unwrap()).unwrap()
    }

    pub fn run_plan(&self, unix_time_ms: u64) -> CommandResult {
        let time = format_time(unix_time_ms);
        let mut command = self.build_command("plan-restore");
        command.arg(format!("--until={time}")).arg("--staging-directory").arg(self.directory.path());
        command.arg(self.get_plan_path()).output().unwrap().into()
    }

    pub fn build_restore_command(&self, data_directory: &Path, arguments: &[&str]) -> Command {
        let mut command = self.build_command("restore");
        command
            .env("XALOG_STAGING_DIRECTORY", self.directory.path())
            .arg("--plan")
            .arg(self.get_plan_path())
            .arg("--data-directory")
            .arg(data_directory)
            .args(arguments);
        command
    }

    /// Restores the last plan.
    pub fn run_restore(&self, data_directory: &Path, arguments: &[&str]) -> CommandResult {
        self.build_restore_command(data_directory, arguments).output().unwrap().into()
    }

    /// Serves the store's part of the last plan.
    pub fn start_restored_node(&self, store_id: StoreId, arguments: &[&str]) -> TestNode {
        let (mut node, store_id) = (TestNode::start(), store_id.to_string());
        node.process.kill().unwrap();
        fs::remove_dir_all(&node.process.data_directory).unwrap();
        let arguments = [&["--store-id", &store_id, "--accept-data-loss"], arguments].concat();
        self.run_restore(&node.process.data_directory, &arguments).assert_success();
        node.process.start().unwrap();
        node
    }

    pub async fn replay_store(&self, unix_time_ms: u64, store_id: StoreId) -> Rows {
        self.replay_store_with(unix_time_ms, store_id, &[]).await
    }

    pub async fn replay_store_with(&self, unix_time_ms: u64, store_id: StoreId, arguments: &[&str]) -> Rows {
        self.run_plan(unix_time_ms).assert_success();
        read_rows(&self.start_restored_node(store_id, arguments).create_client()).await
    }
}

pub async fn write_rows(client: &Client, numbers: Range<i64>) {
    for number in numbers {
        let operations = vec![
            put(format!("row/{number}"), number.to_be_bytes().repeat(4_000)),
            delete(format!("row/{}", number / 2 - 1)),
            increment("total", 1, None, None),
        ];
        prepare_branch(client, &number.to_string(), operations).await;
        client.commit(create_commit(&number.to_string())).await.unwrap();
    }
}

pub async fn read_rows(client: &Client) -> Rows {
    let snapshot = Snapshot::create(client, LONG_TIMEOUT).await.unwrap();
    let rows = snapshot.scan(Scan::default()).map_ok(|page| page.rows).try_concat().await.unwrap();
    rows.into_iter().map(|row| (row.key.into(), row.value.into())).collect()
}
