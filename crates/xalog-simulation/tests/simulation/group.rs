//! The quick, fixed set of schedules with elections.

use xalog_simulation::Topology;

use crate::mirrored::run_campaign;

#[test]
fn promises_hold_and_a_group_recovers_when_its_members_fail() {
    let coverage = run_campaign(Topology::Group, "--group", 0..100);
    #[rustfmt::skip]
    let required_events = [
        "RestoreImage", "EmptyDisk", "DamageDisk", "StallSync", "Pause", "CutOneWay", "FlapLink", "TransferLeadership",
        "Replace", "DamageTables", "all members are admitted",
    ];
    for name in required_events {
        assert!(coverage.get_count("group", name) > 0, "no run has the event {name:?}\n{coverage}");
    }
    assert!(coverage.get_count("group", "a leader serves") > 300, "too few elections\n{coverage}");
}
