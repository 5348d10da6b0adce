//! Explains slow requests and refusals to operators. `docs/diagnostics.md` describes the results.
//!
//! A request that is fast, and meets no lock and no limit, touches no shared state here.

mod contended_keys;
mod limits;
mod phases;
mod recent_window;
mod slow_log;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use xalog_engine::{Engine, Reply};
use xalog_proto::{Diagnostics, OverloadLimit, Response};

use self::{
    contended_keys::ContendedKeys,
    limits::LimitTracker,
    phases::PhaseTimes,
    recent_window::{RecentWindow, WindowClock},
    slow_log::{SlowLog, SlowRequest},
};
pub(crate) use self::{
    limits::{LIMITS, get_limit_name},
    phases::PHASE_NAMES,
};
use crate::{client_name::ClientIdentity, request_metrics::Call};

#[derive(Clone, Copy, Default)]
pub(crate) struct SlowTotals {
    pub request_count: u64,
    pub phase_times: PhaseTimes,
}

impl SlowTotals {
    fn add_totals(&mut self, other: &Self) {
        self.request_count += other.request_count;
        self.phase_times.iter_mut().zip(other.phase_times).for_each(|(total, time)| *total += time);
    }
}

pub(crate) struct DiagnosticsRecorder {
    slow_threshold: Duration,
    clock: WindowClock,
    slow_log: Arc<SlowLog>,
    /// Since the start, and lately.
    slow_totals: Mutex<(SlowTotals, RecentWindow<SlowTotals>)>,
    contended_keys: ContendedKeys,
    limits: LimitTracker,
}

impl DiagnosticsRecorder {
    pub fn new(slow_threshold: Duration) -> Self {
        Self {
            slow_threshold,
            clock: WindowClock::start(),
            slow_log: Arc::default(),
            slow_totals: Mutex::default(),
            contended_keys: ContendedKeys::default(),
            limits: LimitTracker::default(),
        }
    }

    /// `reply` is being sent, `latency` after its request arrived. `call` is `None` if that was not decoded.
    pub fn record_reply(
        &self,
        engine: &Engine,
        client: &ClientIdentity,
        call: Option<Call>,
        latency: Duration,
        reply: &Reply,
    ) {
        if let Response::Error(error) = &reply.response {
            self.limits.record_error(error);
        }
        if let Some(waits) = &reply.trace.waits {
            self.contended_keys.record_waits(self.clock.get_period(), waits, client);
        }
        let Some(call) = call.filter(|_| latency >= self.slow_threshold) else { return };
        let phase_times = phases::divide_latency(engine.get_log(), reply, latency);
        {
            let (totals, recent_totals) = &mut *self.slow_totals.lock();
            for totals in [totals, recent_totals.get_current(self.clock.get_period())] {
                totals.add_totals(&SlowTotals { request_count: 1, phase_times });
            }
        }
        self.slow_log
            .log_request(Instant::now(), || SlowRequest::new(call, client, reply, latency, phase_times));
    }

    pub fn get_slow_totals(&self) -> SlowTotals {
        self.slow_totals.lock().0
    }

    /// The limits that delay work now or have refused some lately, each with its description.
    pub fn list_limits(&self, engine: Option<&Engine>) -> Vec<(OverloadLimit, String)> {
        self.limits.list_limits(engine.map(Engine::list_admission_limits).unwrap_or_default())
    }

    /// Leaves the fields about the group unset.
    pub fn create_report(&self, engine: Option<&Engine>, key_limit: usize) -> Diagnostics {
        let (period, mut totals) = (self.clock.get_period(), SlowTotals::default());
        self.slow_totals.lock().1.list_values(period).for_each(|value| totals.add_totals(value));
        let phase_times = PHASE_NAMES.into_iter().zip(totals.phase_times);
        let limits = self.list_limits(engine).into_iter();
        Diagnostics {
            window_ms: self.clock.get_window_length().as_millis() as u64,
            keys: self.contended_keys.list_keys(period, key_limit),
            slow_request_count: totals.request_count,
            slow_phase_times_us: phase_times
                .map(|(name, time)| (name.into(), time.as_micros() as u64))
                .collect(),
            limits: limits.map(|(limit, description)| (get_limit_name(limit), description)).collect(),
            ..Diagnostics::default()
        }
    }
}
