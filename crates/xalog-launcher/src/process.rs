//! Child processes that cannot outlive this one, CPU affinity, and resource usage.

use std::{
    fs, io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    str::FromStr,
    sync::{LazyLock, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    io::retry_on_intr,
    process::{
        Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process, set_parent_process_death_signal,
        waitid,
    },
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked exits, so every child is
/// forked by this thread, which never exits.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    thread::spawn(move || {
        for (mut command, reply) in requests {
            let result = command.spawn();
            // Closes this process's copies of the child's standard streams.
            drop(command);
            let _ = reply.send(result);
        }
    });
    sender
});

/// Spawns `command` so that it receives SIGKILL when this process ends, however it ends.
pub fn spawn_dependent_child(mut command: Command) -> Result<Child> {
    let parent_id = getpid();
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe {
        command.pre_exec(move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have ended before the signal was registered.
            if getppid() == Some(parent_id) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
        });
    }
    spawn_from_permanent_thread(command)
}

/// For a command that asks for the parent-death signal by itself.
pub fn spawn_from_permanent_thread(command: Command) -> Result<Child> {
    let program = command.get_program().to_owned();
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never exits");
    result.recv()?.with_context(|| format!("cannot start {program:?}"))
}

/// Sends SIGSTOP and waits for its effect: until then, the child's other threads keep running.
pub fn stop_child(child: &Child) -> Result<()> {
    let process_id = Pid::from_child(child);
    kill_process(process_id, Signal::STOP)?;
    // `NOWAIT` leaves an exit to `Child::wait`, and a stop to a repeated call.
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    Ok(retry_on_intr(|| waitid(WaitId::Pid(process_id), options)).map(drop)?)
}

/// Runs `command` to its end and returns its standard output. A failure includes its standard error.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed with {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A set of CPUs, written as for `taskset --cpu-list`: `0-7,16`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CpuList(CpuSet);

impl CpuList {
    /// The calling thread's CPUs without `cpu`. `None` if it lacks `cpu`, or has too few to spare one.
    pub fn from_current_thread_without(cpu: usize) -> Option<Self> {
        const MIN_CPU_COUNT: u32 = 16;
        let mut cpus = sched_getaffinity(None).ok()?;
        (cpu < CpuSet::MAX_CPU && cpus.is_set(cpu) && cpus.count() >= MIN_CPU_COUNT).then(|| {
            cpus.unset(cpu);
            Self(cpus)
        })
    }

    /// Restricts the calling thread, and every thread or process that it starts later.
    pub fn apply_to_current_thread(&self) -> io::Result<()> {
        Ok(sched_setaffinity(None, &self.0)?)
    }
}

impl FromStr for CpuList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_cpu = |number: &str| {
            number.trim().parse::<usize>().ok().filter(|cpu| *cpu < CpuSet::MAX_CPU).with_context(|| {
                format!("{number:?} in CPU list {text:?} is not a CPU number below {}", CpuSet::MAX_CPU)
            })
        };
        let mut cpus = CpuSet::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last) = (parse_cpu(first)?, parse_cpu(last)?);
            ensure!(first <= last, "range {range:?} in CPU list {text:?} is descending");
            (first..=last).for_each(|cpu| cpus.set(cpu));
        }
        Ok(Self(cpus))
    }
}

/// Cumulative counters and current memory of one process, from `/proc`.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// Bytes fetched from the block layer; page-cache hits do not count.
    pub disk_read_bytes: u64,
    /// Passed to write calls, on files and sockets alike. The kernel's `write_bytes` is unusable: it
    /// counts a whole large folio, up to 2 MiB, each time that one byte of it becomes dirty.
    pub written_bytes: u64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

impl ProcessUsage {
    pub fn measure(process_id: u32) -> Result<Self> {
        let read_file = |name: &str| {
            let path = format!("/proc/{process_id}/{name}");
            fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
        };
        let (stat, io, status) = (read_file("stat")?, read_file("io")?, read_file("status")?);
        // The command name may contain spaces. utime and stime are the 12th and 13th fields after it.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let tick_count = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        Ok(Self {
            cpu_time: Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32,
            disk_read_bytes: parse_field(&io, "read_bytes:")?,
            written_bytes: parse_field(&io, "wchar:")?,
            resident_bytes: parse_field(&status, "VmRSS:")? * 1024,
            peak_resident_bytes: parse_field(&status, "VmHWM:")? * 1024,
        })
    }

    /// The counters' increase since `earlier`, with the memory figures of `self`.
    pub fn subtract_counters(self, earlier: Self) -> Self {
        Self {
            cpu_time: self.cpu_time.saturating_sub(earlier.cpu_time),
            disk_read_bytes: self.disk_read_bytes.saturating_sub(earlier.disk_read_bytes),
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
            ..self
        }
    }

    /// The sum over `process_ids`.
    pub fn measure_total(process_ids: &[u32]) -> Result<Self> {
        let mut total = Self::default();
        for process_id in process_ids {
            total += Self::measure(*process_id)?;
        }
        Ok(total)
    }
}

impl std::ops::AddAssign for ProcessUsage {
    fn add_assign(&mut self, other: Self) {
        self.cpu_time += other.cpu_time;
        self.disk_read_bytes += other.disk_read_bytes;
        self.written_bytes += other.written_bytes;
        self.resident_bytes += other.resident_bytes;
        self.peak_resident_bytes += other.peak_resident_bytes;
    }
}

fn parse_field(text: &str, label: &str) -> Result<u64> {
    text.lines()
        .find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
        .with_context(|| format!("/proc has no field {label:?}; the process has exited"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_list_accepts_ranges_and_rejects_malformed_text() {
        let CpuList(cpus) = "0-2, 5".parse().unwrap();
        assert_eq!((0..8).filter(|cpu| cpus.is_set(*cpu)).collect::<Vec<_>>(), [0, 1, 2, 5]);
        for text in ["", "3-1", "a", "1-", "99999"] {
            assert!(text.parse::<CpuList>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn a_child_has_stopped_when_stop_child_returns() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        for index in 0..100 {
            stop_child(&child).unwrap();
            let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
            assert!(status.contains("T (stopped)"), "{status}");
            if index % 2 == 0 {
                kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
            }
        }
        kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
        child.kill().unwrap();
        stop_child(&child).unwrap();
        assert!(!child.wait().unwrap().success());
    }

    #[test]
    fn child_outlives_the_thread_that_requested_it() {
        let spawn_sleep = || {
            let mut command = Command::new("sleep");
            command.arg("60");
            spawn_dependent_child(command).unwrap()
        };
        let mut child = thread::spawn(spawn_sleep).join().unwrap();
        thread::sleep(Duration::from_millis(100));
        assert_eq!(child.try_wait().unwrap(), None);
        assert!(ProcessUsage::measure(child.id()).unwrap().resident_bytes > 0);
        child.kill().unwrap();
        child.wait().unwrap();
    }
}
