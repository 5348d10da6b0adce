//! Leaders that are slow or unreachable. Unlike the control plane's tests, these include the measurements.

use std::{convert::Infallible, net::Ipv4Addr};

use super::*;
use crate::group::slow_members::delay_syncs;

const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

impl Fixture {
    /// Commits for `duration` beside `fault`, and returns the number of transfers for a degradation.
    async fn count_transfers(&mut self, duration: Duration, fault: impl Future<Output = Infallible>) -> u64 {
        let commit_rows = async {
            for index in 0.. {
                self.commit_on_leader(&format!("{index}")).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(duration, futures::future::join(fault, commit_rows)).await;
        let reports = (0..MEMBER_COUNT).map(|index| self.get_report(index));
        reports.map(|report| report.slow_transfer_count + report.unreachable_transfer_count).sum()
    }

    async fn assert_replacement(&mut self, fault: impl Future<Output = Infallible>, expected_reason: &str) {
        assert_eq!(self.count_transfers(REPLACEMENT_TIMEOUT, fault).await, 1, "seed {}", self.seed);
        assert_eq!(
            self.leader_engine.get_log().get_incarnation(),
            self.get_report(RETAINED_INDEX).promised_epoch
        );
        let mut members = self.processes[LEADER_INDEX].member.list_members().members;
        let reason = members.remove(LEADER_INDEX).last_step_down.unwrap().reason;
        assert!(reason.contains(expected_reason), "seed {}: {reason}", self.seed);
    }

    /// Each element of `requests` is the number of a client host and the index of a member that it polls.
    fn poll_members(&self, requests: &'static [(u32, usize)]) -> impl Future<Output = Infallible> + use<> {
        let members = Vec::from_iter(self.processes.iter().map(|process| process.member.clone()));
        async move {
            loop {
                for &(host_number, index) in requests {
                    members[index].record_client_request(Ipv4Addr::from_bits(host_number).into());
                }
                sleep(5 * POLL_INTERVAL).await;
            }
        }
    }
}

#[test]
fn leader_with_slow_syncs_is_replaced() {
    run_schedule(async |mut fixture| {
        let hosts = [fixture.processes[LEADER_INDEX].host.clone()];
        fixture.assert_replacement(delay_syncs(&hosts), "from its disk").await;
    });
}

#[test]
fn leadership_moves_once_if_every_leader_has_slow_syncs() {
    run_schedule(async |mut fixture| {
        let hosts = Vec::from_iter(fixture.processes.iter().map(|process| process.host.clone()));
        assert_eq!(fixture.count_transfers(Duration::from_secs(30), delay_syncs(&hosts)).await, 1);
    });
}

#[test]
fn leader_is_replaced_only_if_most_client_hosts_cannot_reach_it() {
    run_schedule(async |mut fixture| {
        let one_of_two_hosts = fixture.poll_members(&[(1, LEADER_INDEX), (2, RETAINED_INDEX)]);
        timeout(Duration::from_secs(10), one_of_two_hosts).await.unwrap_err();
        assert_eq!(fixture.get_report(LEADER_INDEX).role, MemberRole::Leader);
        let two_of_three_hosts =
            fixture.poll_members(&[(1, LEADER_INDEX), (2, RETAINED_INDEX), (3, RETAINED_INDEX)]);
        fixture.assert_replacement(two_of_three_hosts, "cannot reach it").await;
        assert_eq!(fixture.get_report(RETAINED_INDEX).role, MemberRole::Leader);
    });
}
