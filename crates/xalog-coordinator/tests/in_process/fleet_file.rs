//! Coordinators and resolvers that follow a fleet file.

use std::{fs, time::Duration};

use xalog_client::FleetFile;
use xalog_coordinator::{resolver::watch_fleet, *};
use xalog_proto::BranchState;

use crate::{cluster::*, proxy::Flow};

/// Lists the nodes at `node_indexes` as `s0`, `s1` and so on.
async fn write_fleet(cluster: &Cluster, node_indexes: &[usize]) {
    let mut text = String::new();
    for &index in node_indexes {
        let info = cluster.nodes[index].create_client().get_store_info(Default::default()).await.unwrap();
        let (id, address) = (hex::encode(info.point.unwrap().store_id), &cluster.get_endpoints()[index]);
        text += &format!("[[store]]\nname = 's{index}'\nid = '{id}'\naddresses = ['{address}']\n");
    }
    fs::write(cluster.get_path("fleet.toml"), text).unwrap();
}

async fn open_file(cluster: &Cluster, node_indexes: &[usize]) -> FleetFile {
    write_fleet(cluster, node_indexes).await;
    FleetFile::open(cluster.get_path("fleet.toml")).unwrap()
}

async fn open_coordinator(cluster: &Cluster, file: &FleetFile) -> Coordinator {
    Coordinator::open_fleet(&cluster.get_coordinator_directory(), file, build_options()).await.unwrap()
}

#[tokio::test]
async fn store_from_a_reload_takes_part_and_is_recovered() {
    let cluster = Cluster::start(2).await;
    let file = open_file(&cluster, &[1]).await;
    let coordinator = open_coordinator(&cluster, &file).await;
    assert!(
        coordinator.get_node_index("s0").unwrap_err().to_string().contains("has no store \"s0\"; it has s1")
    );
    write_fleet(&cluster, &[0, 1]).await;
    file.reload().unwrap();
    assert_eq!(["s1", "s0"].map(|name| coordinator.get_node_index(name).unwrap()), [0, 1]);
    let prepared = prepare_puts(&coordinator, 0..2, "k").await;
    let xid = prepared.get_xid();
    coordinator.close().await;
    drop(prepared);

    // The log has the store, so a run whose file lacks it reports that.
    let coordinator = open_coordinator(&cluster, &open_file(&cluster, &[1]).await).await;
    assert!(!coordinator.recover(SHORT_WAIT).await.is_complete());
    write_fleet(&cluster, &[0, 1]).await;
    cluster.wait_for_states(&xid, &[BranchState::RolledBack; 2]).await;
    wait_until(async || coordinator.recover(SHORT_WAIT).await.is_complete()).await;
}

#[tokio::test]
async fn coordinator_follows_a_store_to_its_new_address() {
    let mut cluster = Cluster::start(2).await;
    let coordinator = open_coordinator(&cluster, &open_file(&cluster, &[0, 1]).await).await;
    commit_puts(&coordinator, 0..2, "before").await;
    cluster.nodes[1].move_to_new_endpoint().await;
    write_fleet(&cluster, &[0, 1]).await;
    wait_until(async || coordinator.read(1, vec![xalog_client::operation::get("before")]).await.is_ok())
        .await;
    commit_puts(&coordinator, 0..2, "after").await;
    assert_eq!(cluster.list_presence("after").await, [true, true]);
}

#[tokio::test]
async fn another_store_than_the_files_gets_no_branch() {
    let mut cluster = Cluster::start(2).await;
    let file = open_file(&cluster, &[0, 1]).await;
    cluster.exchange_disks().await;
    let coordinator = open_coordinator(&cluster, &file).await;
    let error = coordinator.begin().execute_and_commit(build_puts(0..2, "k")).await.unwrap_err();
    assert!(error.to_string().contains("STALE_STORE"), "{error}");
    assert_eq!(cluster.list_presence("k").await, [false, false]);
}

#[tokio::test]
async fn resolver_finishes_a_transaction_once_its_file_has_every_store() {
    let cluster = Cluster::start(2).await;
    let (file, owner) = (open_file(&cluster, &[0]).await, cluster.open_coordinator().await);
    let (xid, booking) = start_stalled_booking(&cluster, &owner, Flow::ResponsesHeld).await;
    owner.close().await;
    booking.abort();
    cluster.nodes[1].proxy.set_flow(Flow::Open);
    let options = CoordinatorOptions { takeover_timeout: Some(Duration::from_millis(10)), ..build_options() };
    let add_store = async {
        tokio::time::sleep(SHORT_WAIT).await;
        assert_eq!(cluster.list_states(&xid).await, [BranchState::Prepared; 2]);
        write_fleet(&cluster, &[0, 1]).await;
        cluster.wait_for_states(&xid, &[BranchState::Committed; 2]).await;
    };
    tokio::select! {
        result = watch_fleet(&file, &options, &|_, _| {}) => panic!("{result:?}"),
        () = add_store => {}
    }
}
