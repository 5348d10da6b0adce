//! Gives the rack and the survivors half of the CPUs each. On machines of their own, the survivors
//! would not wait for a CPU while twenty processes replay their logs.

use std::fs;

use anyhow::Result;
use rustix::{
    io::Errno,
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// The default has no effect.
#[derive(Default)]
pub struct CpuSplit {
    /// For the surviving nodes and the bookings.
    survivor_cpus: Option<CpuSet>,
    /// For the rack, its coordinator, the duplicated decisions and the remounts.
    rack_cpus: Option<CpuSet>,
}

/// Restricts every thread of the process, and so whatever they start later.
fn restrict_process(process_id: u32, cpus: Option<&CpuSet>) -> Result<()> {
    let Some(cpus) = cpus else { return Ok(()) };
    for entry in fs::read_dir(format!("/proc/{process_id}/task"))? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), cpus) {
            // The thread has just ended.
            Err(Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}

impl CpuSplit {
    /// Splits the CPUs that this thread may use. A single CPU is shared.
    pub fn new() -> Result<Self> {
        let allowed_cpus = sched_getaffinity(None)?;
        let cpus: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|cpu| allowed_cpus.is_set(*cpu)).collect();
        let [survivor_cpus, rack_cpus] =
            [&cpus[..cpus.len().div_ceil(2)], &cpus[cpus.len() / 2..]].map(|half| {
                let mut set = CpuSet::new();
                half.iter().for_each(|cpu| set.set(*cpu));
                Some(set)
            });
        Ok(Self { survivor_cpus, rack_cpus })
    }

    /// `node_process_ids` has the survivors first. This process joins the rack.
    pub fn restrict_processes(&self, node_process_ids: &[u32], survivor_count: usize) -> Result<()> {
        let (survivors, rack) = node_process_ids.split_at(survivor_count);
        survivors.iter().try_for_each(|id| restrict_process(*id, self.survivor_cpus.as_ref()))?;
        rack.iter()
            .chain([&std::process::id()])
            .try_for_each(|id| restrict_process(*id, self.rack_cpus.as_ref()))
    }

    /// The threads that `work` starts stay on the survivors' CPUs. It must run on one thread, as the
    /// future of `block_on` does.
    pub async fn run_beside_survivors<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.survivor_cpus.iter().try_for_each(|cpus| sched_setaffinity(None, cpus))?;
        let result = work.await;
        self.rack_cpus.iter().try_for_each(|cpus| sched_setaffinity(None, cpus))?;
        result
    }
}
