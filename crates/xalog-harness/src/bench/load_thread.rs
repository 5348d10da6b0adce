//! One thread of the load generator: its open or closed loop, and the accounting of each booking.

use std::{
    cell::RefCell,
    path::PathBuf,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::{Semaphore, oneshot},
    task::{JoinSet, spawn_local},
    time::timeout,
};
use xalog_client::operation;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions, Delivery, KeyQueues, Retried};

use super::{
    booking_runner::{FinishedBooking, run_booking},
    hold_time::{measure_idle_hold_times, measure_loaded_hold_times},
    load::{LoadControl, LoadOptions, Pace, StartSignal},
    pacing::PreciseTimer,
    statistics::{LatencyHistogram, LoadStatistics},
};
use crate::workload::{Booking, BookingGenerator, Workload};

/// Bookings that fall due within one tick start together. The delay counts as their latency.
const MIN_TICK: Duration = Duration::from_micros(100);
const MAX_TICK: Duration = Duration::from_millis(50);
/// How long after the end of the run queued bookings may still start.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
/// Tasks that run between two polls of the sockets. With Tokio's default of 61, responses keep
/// starting new rounds of tasks, and each round writes to every socket.
const EVENT_INTERVAL: u32 = 2048;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct LoadThread {
    pub workload: Workload,
    pub endpoints: Vec<String>,
    pub directory: PathBuf,
    pub options: LoadOptions,
    /// Among the threads of all processes that divide the load, like `thread_count`.
    pub thread_index: usize,
    pub thread_count: usize,
    pub key_queues: Arc<KeyQueues>,
}

struct LoadState {
    thread: LoadThread,
    coordinator: Coordinator,
    control: Arc<LoadControl>,
    generator: RefCell<BookingGenerator>,
    statistics: RefCell<LoadStatistics>,
}

impl LoadThread {
    pub fn run_load(
        self,
        ready: oneshot::Sender<()>,
        start: oneshot::Receiver<StartSignal>,
    ) -> Result<LoadStatistics> {
        let mut builder = Builder::new_current_thread();
        // A task that another thread wakes has been handed a key, or relays the decision log's sync.
        builder.global_queue_interval(1);
        builder.event_interval(EVENT_INTERVAL).enable_all().build_local(LocalOptions::default())?.block_on(
            async {
                // A directory always has the same stores, but their ports may change between runs.
                let options = CoordinatorOptions {
                    repin_endpoints: true,
                    tls: self.options.tls.clone(),
                    streams_per_node: self.options.streams_per_node,
                    key_queues: Some(self.key_queues.clone()),
                    delivery_timeout: DELIVERY_TIMEOUT,
                    retry_timeout: self.options.deadline,
                    ..Default::default()
                };
                let coordinator = Coordinator::open(&self.directory, &self.endpoints, options).await?;
                let result = async {
                    resolve_transactions(&coordinator).await?;
                    let idle_workload = self.measures_hold_time().then(|| self.workload.clone());
                    let measure_idle = async || match &idle_workload {
                        Some(workload) => measure_idle_hold_times(&coordinator, workload).await,
                        None => Default::default(),
                    };
                    let hold_times_before = measure_idle().await;
                    let _ = ready.send(());
                    let statistics = self.run_bookings(coordinator.clone(), start.await?).await?;
                    // A node's background work can slow either measurement, which would lower the bound.
                    // Both take equally long, so the faster has more samples.
                    let idle_hold_times = std::cmp::max_by_key(
                        hold_times_before,
                        measure_idle().await,
                        LatencyHistogram::get_count,
                    );
                    Ok(LoadStatistics { idle_hold_times, ..statistics })
                }
                .await;
                coordinator.close().await;
                result
            },
        )
    }

    fn measures_hold_time(&self) -> bool {
        self.options.measures_hold_time && self.thread_index == 0
    }

    async fn run_bookings(self, coordinator: Coordinator, signal: StartSignal) -> Result<LoadStatistics> {
        let statistics = LoadStatistics {
            hottest_key_update_counts: vec![0; self.workload.node_count],
            commit_gaps: vec![Default::default(); self.workload.node_count],
            ledgers: vec![Default::default(); self.workload.node_count],
            ..Default::default()
        };
        let mut stalled_transaction = None;
        if self.options.has_stalled_transaction {
            let operations = vec![operation::put(format!("xb/undecided/{}", signal.stream_number), "")];
            let branches = vec![Branch { node_index: 0, operations }];
            stalled_transaction = Some(coordinator.begin().execute_and_prepare(branches).await?.0);
        }
        let state = Rc::new(LoadState {
            generator: RefCell::new(BookingGenerator::new(&self.workload, signal.stream_number)),
            statistics: RefCell::new(statistics),
            control: signal.control,
            coordinator,
            thread: self,
        });
        let sampler = state.thread.measures_hold_time().then(|| {
            let state = state.clone();
            spawn_local(async move {
                let LoadState { thread, coordinator, control, .. } = &*state;
                measure_loaded_hold_times(coordinator, &thread.workload, control, thread.options.warm_up)
                    .await
            })
        });
        match state.thread.options.pace {
            Pace::Rate(rate) => state.run_open_loop(rate).await?,
            Pace::Concurrency(concurrency) => state.run_closed_loop(concurrency).await,
        }
        if let Some(transaction) = stalled_transaction {
            transaction.rollback().await?;
        }
        let mut statistics = state.statistics.take();
        if let Some(sampler) = sampler {
            statistics.loaded_hold_times = sampler.await?;
        }
        if let Err(error) = resolve_transactions(&state.coordinator).await {
            statistics.fatal_error.get_or_insert(error.to_string());
        }
        Ok(statistics)
    }
}

async fn resolve_transactions(coordinator: &Coordinator) -> Result<()> {
    let report = coordinator.recover(DELIVERY_TIMEOUT).await;
    ensure!(
        report.is_complete() && report.conflicts.is_empty(),
        "the coordinator's recovery is incomplete: {report:?}"
    );
    Ok(())
}

impl LoadState {
    async fn run_open_loop(self: &Rc<Self>, rate: f64) -> Result<()> {
        let LoadThread { workload, options, thread_index, thread_count, .. } = &self.thread;
        let max_in_flight =
            options.max_in_flight.unwrap_or((rate as usize).clamp(256, 1 << 16)).div_ceil(*thread_count);
        let permits = Rc::new(Semaphore::new(max_in_flight));
        let timer = PreciseTimer::new()?;
        let control = &self.control;
        let mut arrivals = (*thread_index as u64..)
            .step_by(*thread_count)
            .map(|index| workload.load.compute_arrival_time(index, rate))
            .take_while(|arrival| *arrival < control.get_end());
        let mut now = control.get_elapsed();
        'arrivals: while let Some(arrival) = arrivals.next() {
            while now < arrival {
                now = control.get_elapsed();
                if arrival >= control.get_end() {
                    break 'arrivals;
                } else if now < arrival {
                    timer.sleep((arrival - now).clamp(MIN_TICK, MAX_TICK)).await?;
                }
            }
            let permit = loop {
                match permits.try_acquire() {
                    Ok(permit) => break permit,
                    Err(_) if control.get_elapsed() > control.get_end() + BACKLOG_TIMEOUT => {
                        self.record_unstarted_bookings(1 + arrivals.count() as u64);
                        break 'arrivals;
                    }
                    Err(_) => drop(timeout(MAX_TICK, permits.acquire()).await),
                }
            };
            permit.forget();
            let (state, permits) = (self.clone(), permits.clone());
            spawn_local(async move {
                state.run_and_record_booking(arrival).await;
                permits.add_permits(1);
            });
        }
        drop(permits.acquire_many(max_in_flight as u32).await?);
        Ok(())
    }

    /// A burst multiplies the number of bookings in flight.
    async fn run_closed_loop(self: &Rc<Self>, concurrency: usize) {
        let shape = self.thread.workload.load;
        let scale_concurrency = move |factor: f64| (concurrency as f64 * factor).ceil() as usize;
        let client_count = concurrency.max(scale_concurrency(shape.get_factor(Duration::ZERO)));
        let mut clients = JoinSet::new();
        for client_index in (self.thread.thread_index..client_count).step_by(self.thread.thread_count) {
            let state = self.clone();
            clients.spawn_local(async move {
                while let Some(now) =
                    Some(state.control.get_elapsed()).filter(|now| *now < state.control.get_end())
                {
                    if client_index < scale_concurrency(shape.get_factor(now)) {
                        state.run_and_record_booking(now).await;
                    } else {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                }
            });
        }
        clients.join_all().await;
    }

    async fn run_and_record_booking(&self, intended_start: Duration) {
        let LoadThread { workload, options, .. } = &self.thread;
        let actual_start = self.control.get_elapsed();
        let booking = self.generator.borrow_mut().generate_booking();
        let Retried { result, retry_count } =
            run_booking(&self.coordinator, workload, options.mode, &booking).await;
        let statistics = &mut *self.statistics.borrow_mut();
        let is_measured = intended_start >= options.warm_up;
        statistics.retry_count += if is_measured { u64::from(retry_count) } else { 0 };
        let is_committed = matches!(result, Ok(Ok(_))) && !booking.is_rollback;
        self.generator.borrow_mut().finish_booking(&booking, is_committed);
        for branch in booking.branches.iter().filter(|_| is_committed) {
            statistics.ledgers[branch.node_index].record_committed_branch(branch);
        }
        if is_measured && !(booking.is_rollback && result.is_ok()) {
            let answer_time = match &result {
                Ok(Ok(finished)) => finished.decided_time - self.control.get_start_time(),
                _ => self.control.get_elapsed(),
            };
            statistics.commit_point_latency.record_latency(answer_time - intended_start);
        }
        let (message, is_fatal) = match result {
            Ok(Ok(FinishedBooking { delivery: Delivery::Complete, decided_time })) => {
                if !is_committed {
                    return statistics.rolled_back_count += u64::from(is_measured);
                }
                let now = self.control.get_elapsed();
                let decided = decided_time - self.control.get_start_time();
                if is_measured {
                    statistics.record_stages([intended_start, actual_start, decided, now]);
                }
                let origin = self.control.start_unix_time;
                let earliest_time = if booking.branches.len() == 1 { now } else { decided };
                for branch in &booking.branches {
                    statistics.commit_gaps[branch.node_index]
                        .record_commit(origin + earliest_time..origin + now);
                }
                return self.record_commit(statistics, &booking, intended_start, now);
            }
            Ok(Ok(_)) if is_committed => {
                (format!("a commit was not acknowledged in {DELIVERY_TIMEOUT:?}"), false)
            }
            Ok(Ok(_)) => {
                ("a rollback did not reach one of its nodes, and was left to recovery".into(), false)
            }
            Ok(Err(wrong_answer)) => (format!("wrong answer: {wrong_answer:#}"), true),
            Err(error) if error.is_retryable() => {
                self.record_refusal(statistics, &booking, intended_start);
                (error.to_string(), false)
            }
            Err(error) => (error.to_string(), true),
        };
        // A failure's time counts too, or timeouts would improve the percentiles.
        self.record_latency(statistics, &booking, intended_start, self.control.get_elapsed());
        statistics.failed_count += 1;
        self.control.failed_count.fetch_add(1, Relaxed);
        if is_fatal {
            statistics.fatal_error.get_or_insert(message.clone());
            self.control.request_stop();
        }
        statistics.first_failure.get_or_insert(message);
    }

    fn record_commit(
        &self,
        statistics: &mut LoadStatistics,
        booking: &Booking,
        intended_start: Duration,
        now: Duration,
    ) {
        self.control.committed_count.fetch_add(1, Relaxed);
        self.record_latency(statistics, booking, intended_start, now);
        if let Some(index) = self.get_interval_index(now).filter(|_| now < self.control.get_end()) {
            statistics.get_interval(index).committed_count += 1;
            statistics.late_count += u64::from(now - intended_start > self.thread.options.deadline);
            statistics.committed_branch_count += booking.branches.len() as u64;
            for branch in &booking.branches {
                statistics.hottest_key_update_counts[branch.node_index] +=
                    u64::from(branch.updates_hottest_key);
            }
        }
    }

    fn record_refusal(&self, statistics: &mut LoadStatistics, booking: &Booking, intended_start: Duration) {
        if let Some(index) = self.get_interval_index(intended_start) {
            statistics.get_interval(index).refused_count += 1;
            statistics.cold_key_refused_count += u64::from(!booking.touches_hot_key);
            statistics.refusal_latency.record_latency(self.control.get_elapsed() - intended_start);
        }
    }

    fn record_latency(
        &self,
        statistics: &mut LoadStatistics,
        booking: &Booking,
        intended_start: Duration,
        now: Duration,
    ) {
        if let Some(index) = self.get_interval_index(intended_start) {
            statistics.get_interval(index).latency.record_latency(now - intended_start);
            if !booking.touches_hot_key {
                statistics.get_interval(index).cold_key_latency.record_latency(now - intended_start);
            }
        }
    }

    fn record_unstarted_bookings(&self, count: u64) {
        let mut statistics = self.statistics.borrow_mut();
        statistics.unstarted_count += count;
        statistics.failed_count += count;
        statistics
            .first_failure
            .get_or_insert("the rate exceeds the throughput, so bookings never started".into());
    }

    /// `None` during the warm-up.
    fn get_interval_index(&self, time: Duration) -> Option<usize> {
        let options = &self.thread.options;
        Some(time.checked_sub(options.warm_up)?.div_duration_f64(options.interval) as usize)
    }
}
