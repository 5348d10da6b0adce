use std::{
    collections::BTreeMap,
    fs::{self, File},
    ops::Range,
    path::Path,
    process::{Child, Command},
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

/// Is killed when dropped.
pub struct ChildProcess(pub Child);

impl ChildProcess {
    pub fn start(command: &mut Command, log_path: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log_path).unwrap();
        Self(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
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

    fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.env_clear().envs(self.variables.clone()).args([subcommand, "--archive", &self.url]);
        command
    }

    pub fn start_archiver(&self, endpoints: &[String], arguments: &[&str]) -> ChildProcess {
        let mut command = self.build_command("archive");
        command.args(["--endpoints", &endpoints.join(","), "--round-interval", "50ms"]).args(arguments);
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
            point = reader.find_restore_point(u64::MAX).await.unwrap();
            point.is_some_and(|point| point.start.number > running_round_number)
        })
        .await;
        point.unwrap()
    }

    pub fn run_extraction(
        &self,
        unix_time_ms: u64,
        store_id: StoreId,
        backup_directory: &Path,
    ) -> CommandResult {
        let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_time_ms));
        let mut command = self.build_command("extract-backup");
        command.args([format!("--store-id={store_id}"), format!("--until={time}")]);
        command.arg("--backup-directory").arg(backup_directory).output().unwrap().into()
    }

    /// Serves the store's base with the chunks up to the point's start, and commits its branches in doubt.
    pub async fn replay_store(&self, unix_time_ms: u64, store_id: StoreId) -> Rows {
        let mut node = TestNode::start();
        let backup_directory = node.directory.path().join("backup");
        self.run_extraction(unix_time_ms, store_id, &backup_directory).assert_success();
        node.process.kill().unwrap();
        fs::remove_dir_all(&node.process.data_directory).unwrap();
        let [source, destination] =
            [&backup_directory, &node.process.data_directory].map(|path| path.to_str().unwrap());
        run_xalog(&[
            "restore",
            "--backup-directory",
            source,
            "--data-directory",
            destination,
            "--accept-data-loss",
        ])
        .assert_success();
        node.process.start().unwrap();
        let client = node.create_client();
        for name in list_in_doubt(&client).await {
            client.commit(create_commit(&name)).await.unwrap();
        }
        read_rows(&client).await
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
