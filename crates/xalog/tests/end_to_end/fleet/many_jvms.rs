//! Measures a real node under many JVMs. `journal/ordered-ids.md` has the command and the results.

use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep, sleep_until};
use xalog_coordinator::{
    StoreKey,
    one_sync::{OrderedId, Voter, encode_participant_list},
    resolver::watch_nodes,
};
use xalog_launcher::process::ProcessUsage;
use xalog_proto::{ORDERED_FORMAT_ID, ReleaseOutcomesRequest};

use super::{ordered_ids::create_ordered_id, *};

/// With the default options. `XALOG_BINARY` may name an optimized build.
async fn start_node() -> Fleet {
    let (directory, executable) =
        (create_directory(), std::env::var("XALOG_BINARY").unwrap_or(EXECUTABLE.into()));
    let cluster = LocalCluster::start(&ClusterOptions::new(executable, directory.path(), 1)).unwrap();
    let fleet = Fleet { cluster, directory };
    fleet.wait_until_ready().await;
    fleet
}

/// Leaves a released range and an outcome. Returns the time of its three requests.
async fn run_short_lived_jvm(client: &Client, jvm_index: u32) -> Duration {
    let (start_time, id) = (Instant::now(), create_ordered_id(jvm_index.into()));
    let xids = [0, 1].map(|sequence| OrderedId { sequence, ..id }.encode_xid());
    for xid in xids.clone() {
        let operations = vec![operation::put((jvm_index % 10_000).to_string(), "value")];
        Branch::new(client, xid).execute_and_commit(operations).await.unwrap();
    }
    let [start_id, end_id] = xids.map(|xid| xid.global_transaction_id);
    let request =
        ReleaseOutcomesRequest { format_id: ORDERED_FORMAT_ID, start_id, end_id, ..Default::default() };
    client.release_outcomes(request).await.unwrap();
    start_time.elapsed()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement of 20 minutes"]
async fn full_scale_no_request_of_300_000_short_lived_jvms_is_refused() {
    const ROUND_JVM_COUNT: u32 = 30_000;
    let fleet = start_node().await;
    let (client, node) = (fleet.create_client(0), &fleet.cluster.nodes[0]);
    for round in 0..10 {
        let start_time = Instant::now();
        let jvms = stream::iter(0..ROUND_JVM_COUNT).map(async |index| {
            sleep_until(start_time + Duration::from_millis(4) * index).await;
            run_short_lived_jvm(&client, round * ROUND_JVM_COUNT + index).await
        });
        let mut durations: Vec<_> = jvms.buffer_unordered(1000).collect().await;
        durations.sort();
        let [median, p99] = [50, 99].map(|percentile| durations[durations.len() * percentile / 100]);
        let usage = ProcessUsage::measure(node.get_process_id().unwrap()).unwrap();
        let status = run_xalog(&["status", "--json", "--endpoint", &node.get_endpoint()]).parse_json();
        let status = ["released_ranges", "log_bytes", "index_bytes"]
            .map(|name| format!("{name} {}", status[0][name]))
            .join(", ");
        println!(
            "{} JVMs: median {median:?}, p99 {p99:?}, {usage:?}, {status}",
            (round + 1) * ROUND_JVM_COUNT
        );
    }
}

async fn print_cpu_time(fleet: &Fleet, label: &str) {
    sleep(Duration::from_secs(5)).await;
    let measure_cpu_time = || ProcessUsage::measure_total(&fleet.cluster.get_process_ids()).unwrap().cpu_time;
    let earlier_cpu_time = measure_cpu_time();
    sleep(Duration::from_secs(20)).await;
    println!("{label}: {:?} of CPU time in 20 s", measure_cpu_time() - earlier_cpu_time);
}

/// A JVM polls each of its stores separately, so one store shows the cost for each of 100.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement of a minute"]
async fn full_scale_polls_of_500_resolvers_decide_no_branch_whose_sibling_is_unconfigured() {
    let fleet = start_node().await;
    let (client, endpoints) = (fleet.create_client(0), fleet.cluster.get_endpoints());
    let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
    let voters = [point.store_id.try_into().unwrap(), [1; 16]].map(|store_id| Voter {
        store: StoreKey::from_store_id(&store_id),
        incarnation: point.incarnation,
        synced_position: point.synced_position,
    });
    let idle_clients = join_all((0..500).map(async |index| {
        sleep(Duration::from_millis(2) * index).await;
        let client = fleet.create_client(0);
        client.wait_until_ready(LONG_TIMEOUT).await.map(|_| client).unwrap()
    }))
    .await;
    print_cpu_time(&fleet, "500 idle connections").await;
    drop(idle_clients);
    let resolvers = join_all((0..500).map(async |index| {
        sleep(Duration::from_millis(2) * index).await;
        watch_nodes(&endpoints, &Default::default(), &|xid, _| panic!("{xid} is decided")).await.unwrap()
    }));
    let measure_node = async {
        for branch_count in [0, 5000] {
            for index in 0..branch_count {
                let (operations, context) = (
                    vec![operation::put(index.to_string(), "")],
                    encode_participant_list(voters.into_iter()),
                );
                let mut branch = Branch::new(&client, create_ordered_id(index as u128).encode_xid());
                branch.execute_and_prepare(operations, context).await.unwrap();
            }
            print_cpu_time(&fleet, &format!("500 resolvers, {branch_count} in doubt")).await;
            assert_eq!(client.recover_all().await.unwrap().branches.len(), branch_count);
        }
    };
    tokio::select! {
        _ = resolvers => unreachable!("a resolver never ends"),
        () = measure_node => {}
    }
}
