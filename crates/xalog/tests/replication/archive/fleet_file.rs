//! An archiver that follows a fleet file.

use std::fs;

use super::fixture::*;
use crate::{fleet_file::TestFleet, support::*};

#[tokio::test]
async fn archiver_takes_a_new_store_and_a_new_address_from_a_reload() {
    let (fleet, archive, nodes) =
        (TestFleet::create(), TestArchive::create(), [TestNode::start(), TestNode::start()]);
    let [first, second] = nodes.each_ref().map(|node| node.process.get_endpoint());
    fleet.register_store("first", &first);
    let mut command = archive.build_command("archive");
    command
        .env("XALOG_FLEET", fleet.get_path("fleet.toml"))
        .args(["--round-interval=50ms", "--staging-directory"]);
    let _archiver = ChildProcess::start(
        command.arg(archive.directory.path()),
        &archive.directory.path().join("archiver.log"),
    );
    archive.wait_for_restore_point().await;

    let text = fs::read(fleet.get_path("fleet.toml")).unwrap();
    fs::write(fleet.get_path("fleet.toml"), "[[store]\n").unwrap();
    archive.wait_for_message("line 1").await;
    archive.wait_for_restore_point().await;

    fs::write(fleet.get_path("fleet.toml"), text).unwrap();
    let alias = first.replace("127.0.0.1", "localhost");
    fleet.run_command(&format!("register-stores first={alias} second={second}")).assert_success();
    wait_until("both stores are restorable", async || {
        let number = archive.wait_for_restore_point().await.round.number;
        let stores = archive.open_reader().read_round(number).await.unwrap().stores;
        stores.len() == 2 && stores.iter().any(|store| store.endpoint == alias)
    })
    .await;
    assert_eq!(archive.run_verify().parse_json()["gaps"], serde_json::json!([]));
}
