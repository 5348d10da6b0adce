//! Other processes finish the one-sync bookings of a coordinator that is paused, or dead with its disk.

use std::{
    collections::BTreeSet,
    fs,
    process::{Command, Stdio},
    time::Instant,
};

use rustix::process::Signal;
use xalog_launcher::process::spawn_dependent_child;

use crate::{EXECUTABLE, Setup, child::CoordinatorProcess, run_xalog};

impl Setup {
    /// Pauses `owner` under load, at a moment when it has a branch in doubt.
    fn pause_in_doubt(&self, owner: &mut CoordinatorProcess, committed_keys: &mut BTreeSet<String>) {
        let endpoint = self.cluster.nodes[0].get_endpoint();
        loop {
            owner.send_signal(Signal::CONT);
            committed_keys.extend((0..200).map(|_| owner.read_event().unwrap()));
            owner.send_signal(Signal::STOP);
            let listing = run_xalog(&["recover", "--endpoint", &endpoint]).stdout;
            if String::from_utf8(listing).unwrap().contains(&format!("{}:", xalog_coordinator::FORMAT_ID)) {
                return;
            }
        }
    }

    /// `list_keys` waits for every lock, so it returns only after another process has resolved the bookings.
    fn check_takeover(&mut self) {
        let (mut owner, mut committed_keys) = (self.start_coordinator(None), BTreeSet::new());
        self.pause_in_doubt(&mut owner, &mut committed_keys);
        self.cluster.nodes[1].restart().unwrap();
        let keys_during_pause = self.list_keys().remove(0);

        while committed_keys.is_subset(&keys_during_pause) {
            self.pause_in_doubt(&mut owner, &mut committed_keys);
        }
        owner.kill();
        let start_time = Instant::now();
        fs::remove_dir_all(&self.coordinator_directory).unwrap();
        committed_keys.extend(std::iter::from_fn(|| owner.read_event()));
        let key_sets = self.list_keys();
        println!("every key was read {:?} after the coordinator died", start_time.elapsed());
        assert!(key_sets.iter().all(|keys| *keys == key_sets[0]));
        assert!(key_sets[0].is_superset(&committed_keys));
        assert!(!owner.rolled_back_keys.iter().any(|key| key_sets[0].contains(key)));
    }
}

#[test]
fn watcher_finishes_the_bookings_of_a_paused_or_dead_coordinator() {
    let mut setup = Setup::start();
    let mut command = Command::new(EXECUTABLE);
    command.args(["resolve", "--watch", "--json", "--endpoints", &setup.cluster.get_endpoints().join(",")]);
    command.stdout(Stdio::piped());
    let mut watcher = spawn_dependent_child(command).unwrap();
    setup.check_takeover();
    watcher.kill().unwrap();
    let output = String::from_utf8(watcher.wait_with_output().unwrap().stdout).unwrap();
    let event: serde_json::Value = serde_json::from_str(output.lines().next().unwrap()).unwrap();
    assert!(event["xid"].is_string() && event["decision"].is_string(), "{event}");
}

#[test]
fn surviving_coordinator_finishes_the_bookings_of_a_paused_or_dead_one() {
    let mut setup = Setup::start();
    let (directory, endpoints) = (setup.directory.path().join("survivor"), setup.cluster.get_endpoints());
    let _survivor = CoordinatorProcess::start(&directory, &endpoints, Some("unused"));
    setup.check_takeover();
}

#[test]
fn watcher_refuses_missing_and_malformed_endpoints() {
    for (arguments, expected) in [
        (&[][..], "--endpoints"),
        (&["--endpoints", ","], "is empty"),
        (&["--endpoints", "no-port"], "HOST:PORT"),
    ] {
        let output = run_xalog(&[&["resolve", "--watch"], arguments].concat());
        assert!(
            output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}
