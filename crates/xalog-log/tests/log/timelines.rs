//! The manifests in `fixtures/format-3-manifests` were written by the binary of format 3.

use std::path::Path;

use xalog_log::{Manifest, PointOrigin, metadata_file};

/// Also checks that the result is unchanged by a write in the current format.
fn read_manifest(name: &str) -> Manifest {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-3-manifests").join(name);
    let manifest: Manifest = metadata_file::decode(&std::fs::read(&path).unwrap(), &path).unwrap();
    assert_eq!(metadata_file::decode::<Manifest>(&manifest.encode_file(), &path).unwrap(), manifest);
    manifest
}

#[test]
fn an_accepted_loss_of_format_3_is_a_timeline_whose_points_have_no_timeline_ids() {
    let manifest = read_manifest("accepted-loss");
    let ([timeline], [before]) = (&manifest.timelines.ancestry[..], &manifest.incarnations[..]) else {
        panic!("{manifest:?}")
    };
    assert_eq!((timeline.fork_sequence, &timeline.cut), (2, &None));
    let find_origin_of_next_start =
        |previous_id: u64| manifest.find_point_origin(&[], previous_id + (1 << 32));
    assert_eq!(find_origin_of_next_start(before.id), PointOrigin::OtherTimeline);
    assert_eq!(find_origin_of_next_start(timeline.incarnation_floor), PointOrigin::CurrentTimeline);
}

#[test]
fn a_fleet_restore_of_format_3_keeps_its_cut_its_check_and_its_first_vote() {
    let [restored, partner] = ["restored", "voted-partner"].map(read_manifest);
    let [cut, partner_cut] =
        [&restored, &partner].map(|manifest| manifest.timelines.get_current_cut().unwrap());
    assert_eq!((&cut.id, &cut.store_ids), (&partner_cut.id, &vec![restored.store_id, partner.store_id]));
    assert!(cut.imported_timeline_ids.is_empty() && !cut.has_imported_vote && partner_cut.has_imported_vote);
    assert_eq!(
        partner_cut.imported_timeline_ids,
        [(restored.store_id, restored.timelines.get_current_id())].into()
    );
    assert_eq!(restored.timelines.unfinished_cut, None);
}

/// The restore was killed after it had set every property but `accepted_loss`.
#[test]
fn an_interrupted_fleet_restore_of_format_3_is_unfinished() {
    let manifest = read_manifest("unfinished");
    assert_eq!(manifest.timelines.unfinished_cut.unwrap().0, manifest.incarnations[0].id);
    assert_eq!(manifest.timelines.ancestry, []);
}
