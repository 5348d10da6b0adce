//! Runs independent jobs on a fixed number of threads.

use std::{panic::resume_unwind, thread};

use parking_lot::Mutex;

/// Starts `jobs` in order, with one thread for each of `workers`, which holds that thread's state. The
/// first worker runs on the calling thread, so a single worker is deterministic.
///
/// Returns the results in the order of `jobs`, or the error of the earliest job that failed. No job
/// starts after a failure.
pub fn run_jobs<W: Send, J, T: Send, E: Send>(
    workers: &mut [W],
    jobs: impl IntoIterator<Item = J, IntoIter: Send>,
    run_job: impl Fn(&mut W, J) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let jobs = Mutex::new(Some(jobs.into_iter().enumerate()));
    let take_job = || jobs.lock().as_mut()?.next();
    let run_worker = |worker: &mut W| -> Vec<_> {
        std::iter::from_fn(take_job)
            .map(|(index, job)| (index, run_job(worker, job).inspect_err(|_| *jobs.lock() = None)))
            .collect()
    };
    let (first_worker, other_workers) = workers.split_first_mut().expect("workers is not empty");
    let mut results = thread::scope(|scope| {
        let threads: Vec<_> =
            other_workers.iter_mut().map(|worker| scope.spawn(|| run_worker(worker))).collect();
        let mut results = run_worker(first_worker);
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|payload| resume_unwind(payload)));
        }
        results
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
