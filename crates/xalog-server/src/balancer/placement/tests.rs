use std::collections::BTreeSet;

use super::*;

const THREAD_COUNT: usize = 8;
/// Ten seconds.
const SETTLING_TICK_COUNT: usize = 500;

fn create_placement(thread_count: usize, connection_count: usize) -> Placement {
    let mut placement = Placement::new(thread_count);
    (0..connection_count).for_each(|_| _ = placement.add_connection());
    placement
}

fn create_sample(load: f64) -> ConnectionSample {
    ConnectionSample { load, has_finished_poll: load > 0.0, ..ConnectionSample::default() }
}

/// Each sample has the load that its connection offers. A saturated thread serves a proportional part.
fn run_ticks(placement: &mut Placement, samples: &[ConnectionSample], tick_count: usize) {
    for _ in 0..tick_count {
        let mut offered_loads = vec![0.0; placement.thread_loads.len()];
        for (connection, sample) in placement.connections.iter().zip(samples) {
            offered_loads[connection.thread_index] += sample.load;
        }
        for (connection, sample) in placement.connections.iter_mut().zip(samples) {
            let load = sample.load / f64::max(offered_loads[connection.thread_index], 1.0);
            connection.add_sample(ConnectionSample { load, ..*sample });
        }
        for (load, offered_load) in placement.thread_loads.iter_mut().zip(offered_loads) {
            load.add_sample(offered_load.min(1.0));
        }
        placement.rebalance();
    }
}

fn list_indexes(placement: &Placement) -> Vec<usize> {
    placement.connections.iter().map(|connection| connection.thread_index).collect()
}

fn count_used_threads(placement: &Placement) -> usize {
    BTreeSet::from_iter(list_indexes(placement)).len()
}

#[test]
fn a_burst_gets_every_thread_in_a_few_ticks_and_returns_them_afterwards() {
    for connection_count in [THREAD_COUNT, 12, 500] {
        let mut placement = create_placement(THREAD_COUNT, connection_count);
        let divide_load = |load: f64| vec![create_sample(load / connection_count as f64); connection_count];
        run_ticks(&mut placement, &divide_load(0.5), SETTLING_TICK_COUNT);
        assert_eq!((count_used_threads(&placement), placement.commit_thread_index), (1, Some(0)));

        run_ticks(&mut placement, &divide_load(20.0), 4);
        assert_eq!((count_used_threads(&placement), placement.commit_thread_index), (THREAD_COUNT, None));
        let indexes = list_indexes(&placement);
        for _ in 0..SETTLING_TICK_COUNT {
            run_ticks(&mut placement, &divide_load(20.0), 1);
            assert_eq!(list_indexes(&placement), indexes, "a move cannot help saturated threads");
        }

        run_ticks(&mut placement, &divide_load(2.8), SETTLING_TICK_COUNT);
        assert_eq!(count_used_threads(&placement), 4, "{connection_count} connections");
        run_ticks(&mut placement, &divide_load(1.2), SETTLING_TICK_COUNT);
        assert_eq!(count_used_threads(&placement), 2, "{connection_count} connections");
        run_ticks(&mut placement, &divide_load(0.5), SETTLING_TICK_COUNT);
        assert_eq!(count_used_threads(&placement), 1);
        assert_eq!(placement.commit_thread_index, Some(placement.connections[0].thread_index));
    }
}

#[test]
fn busy_connections_get_a_thread_each_despite_idle_ones() {
    let samples = Vec::from_iter((0..16).map(|index| create_sample(f64::from(index % 2))));
    let mut placement = create_placement(THREAD_COUNT, samples.len());
    run_ticks(&mut placement, &samples, 5);
    let busy_indexes = BTreeSet::from_iter(list_indexes(&placement).into_iter().skip(1).step_by(2));
    assert_eq!(busy_indexes.len(), THREAD_COUNT);
}

#[test]
fn a_blocked_thread_keeps_only_the_connection_that_blocks_it_and_gets_no_new_ones() {
    let blocking = ConnectionSample { load: 1.0, is_polling: true, ..ConnectionSample::default() };
    let samples = [create_sample(0.0), blocking, create_sample(0.0)];
    for (thread_count, other_index) in [(1, 0), (2, 1)] {
        let mut placement = create_placement(thread_count, samples.len());
        run_ticks(&mut placement, &[create_sample(0.1); 3], 1);
        assert_eq!(placement.commit_thread_index, Some(0));
        run_ticks(&mut placement, &samples, 1);
        assert_eq!(list_indexes(&placement), [other_index, 0, other_index]);
        assert_eq!(placement.commit_thread_index, None);
        assert_eq!(placement.add_connection(), other_index);
        assert_eq!(placement.choose_handshake_thread(other_index), other_index);
    }
}

#[test]
fn connections_with_long_polls_share_no_thread_with_others_while_those_last() {
    let slow_sample = ConnectionSample { delay: 4 * MAX_SHARED_DELAY, ..create_sample(0.1) };
    let samples = [create_sample(0.1), slow_sample, create_sample(0.0), slow_sample];
    let mut placement = create_placement(THREAD_COUNT, samples.len());
    run_ticks(&mut placement, &samples, SETTLING_TICK_COUNT);
    assert_eq!(list_indexes(&placement), [1, 0, 1, 0]);
    assert_eq!(placement.add_connection(), 1);
    run_ticks(&mut placement, &[create_sample(0.1); 5], SETTLING_TICK_COUNT);
    assert_eq!(count_used_threads(&placement), 1);
}
