//! Progress lines on standard error.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::{Instant, interval_at};

use super::load::LoadControl;

/// Runs `future`, and prints the line that `describe_progress` returns once every `period`.
pub async fn run_with_progress<T>(
    period: Duration,
    future: impl Future<Output = T>,
    mut describe_progress: impl FnMut() -> String,
) -> T {
    let mut ticks = interval_at(Instant::now() + period, period);
    let mut future = std::pin::pin!(future);
    loop {
        tokio::select! {
            biased;
            output = &mut future => return output,
            _ = ticks.tick() => eprintln!("  {}", describe_progress()),
        }
    }
}

/// Describes the throughput since its previous call.
pub fn create_load_describer(control: &LoadControl) -> impl FnMut() -> String {
    let mut previous = (control.get_elapsed(), control.committed_count.load(Relaxed));
    move || {
        let (elapsed, count) = (control.get_elapsed(), control.committed_count.load(Relaxed));
        let rate = (count - previous.1) as f64 / (elapsed - previous.0).as_secs_f64();
        previous = (elapsed, count);
        let failed_count = control.failed_count.load(Relaxed);
        format!(
            "{:4.0} s {rate:8.0} bookings/s {count:10} committed {failed_count:6} failed",
            elapsed.as_secs_f64()
        )
    }
}
