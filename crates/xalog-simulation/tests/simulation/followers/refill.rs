//! An empty follower is filled while the rows are overwritten.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};
use xalog_platform::{simulated_disk::SimulatedDisk, simulated_scheduler::build_runtime};
use xalog_replication::control::MemberPhase;
use xalog_simulation::requests::{build_delete, build_put};

use super::{
    fixture::{CAPACITY, Setup, build_options, count_rows},
    space::{commit_when_admitted, try_commit},
};

async fn overwrite_random_row(setup: &mut Setup, random: &mut SmallRng, row_count: u64) {
    setup.write_rows([random.random_range(0..row_count)], Some(2)).await;
    sleep(Duration::from_millis(30)).await;
}

#[test]
fn a_refill_ends_on_a_disk_that_is_little_faster_than_the_load_and_retains_few_segments() {
    build_runtime().block_on(async {
        let (mut setup, row_count) = (Setup::start(2, 8 * CAPACITY).await, count_rows(200));
        let mut random = SmallRng::seed_from_u64(1);
        setup.leader_disk.set_capacity(8 * CAPACITY);
        setup.write_rows(0..row_count, Some(1)).await;
        let mut current_rate = 0.0;
        // The cleaner has reached its steady state in the last pass.
        for _ in 0..4 {
            let start_time = Instant::now();
            setup.network.lock().first_follower_bytes = 0;
            for _ in 0..row_count {
                overwrite_random_row(&mut setup, &mut random, row_count).await;
            }
            current_rate =
                setup.network.lock().first_follower_bytes as f64 / start_time.elapsed().as_secs_f64();
        }
        setup.network.lock().first_follower_rate = Some(1.3 * current_rate);
        setup.network.lock().first_follower_bytes = 0;
        setup.restart_follower_on(0, SimulatedDisk::new(3));
        sleep(Duration::from_secs(1)).await;
        let engine = setup.get_engine().clone();
        let (log, start_time) = (engine.get_log(), Instant::now());
        let (throttle_count, mut max_retained_bytes) = (engine.get_status().throttle_count, 0);
        while setup.list_followers()[0].phase() != MemberPhase::Counting {
            assert!(start_time.elapsed() < Duration::from_secs(300), "{:?}", setup.list_followers());
            overwrite_random_row(&mut setup, &mut random, row_count).await;
            max_retained_bytes = max_retained_bytes.max(log.get_retained_bytes());
        }
        let log_bytes = log.get_manifest().sum_segment_lengths();
        assert!(max_retained_bytes < log_bytes / 8, "pins kept {max_retained_bytes} bytes of {log_bytes}");
        assert_eq!(engine.get_status().throttle_count, throttle_count);
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

/// An open bug: see `journal/bugs/follower-never-rejoins-full-group.md`.
#[test]
#[should_panic(expected = "the follower has not caught up")]
fn a_distant_follower_catches_up_under_load_while_the_volume_of_the_leader_is_nearly_full() {
    build_runtime().block_on(async {
        let (mut setup, mut random) = (Setup::start(2, 8 * CAPACITY).await, SmallRng::seed_from_u64(1));
        let (engine, row_count) = (setup.get_engine().clone(), count_rows(100));
        setup.write_rows(0..row_count, Some(1)).await;
        sleep(Duration::from_secs(60)).await;
        setup
            .leader_disk
            .set_capacity(setup.leader_disk.get_used_bytes() + 11 * build_options().segment_size);
        let mut overwrite_row = async |setup: &mut Setup| {
            let key = random.random_range(0..row_count);
            setup.branch_count += 1;
            let put = build_put(&key.to_be_bytes(), &[2; 7000]);
            commit_when_admitted(&engine, &format!("put{}", setup.branch_count), put).await;
            setup.rows.insert(key, Some(2));
            sleep(Duration::from_millis(30)).await;
        };
        setup.stop_follower(0);
        for _ in 0..row_count {
            overwrite_row(&mut setup).await;
        }
        setup.network.lock().file_delay = Duration::from_millis(200);
        setup.network.lock().undelayed_index = Some(1);
        setup.start_follower(0);
        let start_time = Instant::now();
        while setup.list_followers()[0].phase() != MemberPhase::Counting {
            assert!(
                start_time.elapsed() < Duration::from_secs(60),
                "the follower has not caught up: {:?}",
                setup.list_followers()
            );
            overwrite_row(&mut setup).await;
        }
        setup.wait_for_follower().await;
        setup.audit_follower().await;
    });
}

#[test]
fn a_follower_that_cannot_catch_up_causes_no_refusal_of_deletes_on_a_nearly_full_leader() {
    build_runtime().block_on(async {
        let (mut setup, mut random) = (Setup::start(2, 8 * CAPACITY).await, SmallRng::seed_from_u64(1));
        let (engine, row_count) = (setup.get_engine().clone(), count_rows(100));
        let step_count = row_count + 2000;
        setup.write_rows(0..row_count, Some(1)).await;
        for step in 0..step_count {
            let name = format!("small{step}");
            commit_when_admitted(&engine, &name, build_put(name.as_bytes(), &[1; 200])).await;
        }
        sleep(Duration::from_secs(60)).await;
        setup
            .leader_disk
            .set_capacity(setup.leader_disk.get_used_bytes() + 11 * build_options().segment_size);
        setup.stop_follower(0);
        setup.network.lock().file_delay = Duration::from_millis(500);
        setup.network.lock().undelayed_index = Some(1);
        for step in 0..step_count {
            if step == row_count {
                setup.start_follower(0);
            }
            let key = random.random_range(0..row_count).to_be_bytes();
            try_commit(&engine, format!("put{step}"), build_put(&key, &[2; 7000])).await;
            let delete = build_delete(format!("small{step}").as_bytes());
            assert!(try_commit(&engine, format!("delete{step}"), delete).await, "delete {step} is refused");
            sleep(Duration::from_millis(30)).await;
        }
    });
}
