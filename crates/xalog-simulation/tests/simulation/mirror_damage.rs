//! A mirror whose files are unreadable or damaged keeps every batch that it has confirmed.

use std::time::Duration;

use tokio::time::sleep;
use xalog_log::batch::BATCH_HEADER_SIZE;
use xalog_platform::simulated_scheduler::build_runtime;

use crate::mirror_setup::{CAPACITY, Setup, start_idle_store};

#[test]
fn a_snapshot_does_not_replace_a_lost_head_segment_with_a_shorter_one() {
    build_runtime().block_on(async {
        // The first head segment has arrived in a snapshot, so its listed length would not reveal the loss.
        let mut setup = Setup::start(1, CAPACITY).await;
        sleep(Duration::from_secs(60)).await;
        setup.network.state.lock().file_delay = Duration::from_millis(200);
        setup.network.state.lock().transfer_count = 0;
        setup.write_rows([1], Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        setup.wait_until("the transfer", || setup.network.state.lock().transfer_count > 0).await;
        setup.write_rows([2], Some(1)).await;
        let confirmed_tip = setup.get_mirror_status(0).tip.unwrap();
        let path = setup.get_engine().get_log().get_segment_path(confirmed_tip.last_batch.segment);
        setup.mirror_disks[0].delete_file(path);
        for _ in 0..1000 {
            sleep(Duration::from_millis(10)).await;
            let status = setup.get_mirror_status(0);
            assert!(
                !status.is_admitted || status.tip >= Some(confirmed_tip),
                "{status:?} lacks {confirmed_tip:?}"
            );
        }
        setup.write_rows([3], Some(1)).await;
        setup.audit_mirror().await;
    });
}

#[test]
fn one_pass_of_the_scrub_finds_every_damaged_segment() {
    build_runtime().block_on(async {
        let mut setup = start_idle_store(1).await;
        setup.write_rows(1..80, Some(1)).await;
        setup.get_engine().write_checkpoint().await.unwrap();
        sleep(Duration::from_secs(5)).await;
        setup.crash_node();
        let log = setup.get_engine().get_log();
        let (last_segment, mut segments) = (log.get_tip().last_batch.segment, log.list_segments());
        segments.retain(|segment| segment.is_head() && segment.get_successor() < last_segment);
        assert!(segments.len() > 2, "{segments:?}");
        let paths: Vec<_> = segments.into_iter().map(|segment| log.get_segment_path(segment)).collect();
        let read_segments =
            || paths.iter().map(|path| setup.mirror_disks[0].read_file(path)[..8192].to_vec());
        let intact_segments: Vec<_> = read_segments().collect();
        paths
            .iter()
            .for_each(|path| setup.mirror_disks[0].flip_bit(path, 4096 + BATCH_HEADER_SIZE as u64, 0));

        let (mirror, disk) = (setup.network.state.lock().mirrors[&0].clone(), setup.mirror_disks[0].clone());
        tokio::spawn(async move { mirror.run_until_failure().await });
        // The pass begins while no node can repair the first segment.
        sleep(Duration::from_secs(60)).await;
        setup.start_node().await;
        let is_repaired = || {
            paths.iter().zip(&intact_segments).all(|(path, bytes)| disk.read_file(path).starts_with(bytes))
        };
        setup.wait_until("the repair", is_repaired).await;
    });
}
