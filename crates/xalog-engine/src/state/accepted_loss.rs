//! Which part of the log an accepted loss of data may have affected.

use xalog_log::Manifest;
use xalog_proto::HistoryPoint;

/// The last point of each incarnation since the last accepted loss.
pub fn list_intact_history(manifest: &Manifest, last_sequence: u64) -> Vec<HistoryPoint> {
    let ends =
        manifest.incarnations.iter().skip(1).map(|next| next.first_sequence - 1).chain([last_sequence]);
    let points = manifest.incarnations.iter().zip(ends).map(|(incarnation, synced_position)| HistoryPoint {
        incarnation: incarnation.id,
        synced_position,
        ..Default::default()
    });
    points.filter(|point| point.incarnation >= manifest.get_accepted_loss_bound()).collect()
}

/// Whether an accepted loss of data may have taken records that followed the one at `sequence`.
pub fn precedes_accepted_loss(manifest: &Manifest, sequence: u64) -> bool {
    let loss_bound = manifest.get_accepted_loss_bound();
    let first_incarnation = manifest.incarnations.iter().find(|incarnation| incarnation.id >= loss_bound);
    loss_bound > 0 && first_incarnation.is_none_or(|incarnation| sequence < incarnation.first_sequence)
}
