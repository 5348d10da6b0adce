//! Replaces the damaged batches that keep a copy's log from opening.

use xalog_log::{Batch, IoAction, IoContext, Location, SegmentId, batch::SegmentTag};

use super::{Content, Replica, open_log};
use crate::error::Result;

impl Replica {
    /// The first location after the checkpoint without an intact batch. `None` unless the copy is damaged.
    pub(crate) fn find_damaged_batch(&self) -> Result<Option<Location>> {
        let (Some(_), Some(manifest)) = (self.get_damage(), self.get_manifest()) else { return Ok(None) };
        let is_listed = |segment: SegmentId| segment.is_head() && manifest.segments.contains_key(&segment);
        // A replay needs every head segment from its start on.
        let heads = (0..manifest.next_head_number).rev().map(SegmentId::from_head_number);
        let Some(segment) = heads.take_while(|segment| is_listed(*segment)).last() else { return Ok(None) };
        let checkpoint_batch = self.files.read_checkpoint()?.map(|(_, header)| header.position.batch);
        let start = checkpoint_batch.into_iter().fold(Location { segment, offset: 0 }, Ord::max);
        Ok(Some(self.skip_intact_batches(start)?))
    }

    fn skip_intact_batches(&self, start: Location) -> Result<Location> {
        Ok(self.create_scanner().find_tip_before_damage(start)?.map_or(start, |tip| tip.next_batch))
    }

    /// The next location without an intact batch, if a replay passes the damaged batch at `location`.
    pub(crate) fn find_later_damaged_batch(&self, location: Location) -> Result<Option<Location>> {
        let tip = self.create_scanner().check_records(location)?;
        tip.map(|tip| self.skip_intact_batches(tip.next_batch)).transpose()
    }

    /// Has no effect unless `bytes` are the batch that this copy had at `location`. It then opens the log again, as a
    /// restart would. Returns whether that batch has become intact.
    pub(crate) fn restore_batch(&self, location: Location, bytes: &[u8]) -> Result<bool> {
        let (lock, _guard) = (self.lock.read(), self.removed_segments.lock());
        let (Some(_), Some(_), Some(identity)) = (&*lock, self.get_damage(), self.get_identity()) else {
            return Ok(false);
        };
        let (tag, scanner) = (SegmentTag::new(identity.salt, location.segment), self.create_scanner());
        let Some(batch) = Batch::parse(bytes, tag, location).filter(Batch::is_intact) else {
            return Ok(false);
        };
        // An incarnation writes each location once, and a log with one of its batches has all of its earlier ones.
        let own_header = match scanner.read_header(location)? {
            None => scanner.read_header(batch.compute_tip().next_batch)?,
            header => header,
        };
        if own_header.is_none_or(|header| header.incarnation != batch.header.incarnation)
            || scanner.read_batch_bytes(location)?.is_some()
            || self.staging.is_marked_incomplete()?
        {
            return Ok(false);
        }
        let path = self.files.log_directory.join(location.segment.to_string());
        let file =
            self.files.environment.file_system.open_for_writing(&path).with_path(IoAction::Open, &path)?;
        let write_result =
            file.write_at(batch.bytes, location.offset.into()).with_path(IoAction::Write, &path);
        let sync_result = file.sync().with_path(IoAction::Sync, &path);
        // Also after an error, because the cache outlives the process.
        write_result.and(sync_result).and(file.drop_cache().with_path(IoAction::Evict, &path))?;
        self.files.forget_headers();
        let reopened = open_log(&self.files)?;
        // Further damage to the last batch may pass for a torn write.
        if matches!(reopened, Content::Intact(_)) && reopened.get_reached_tip() >= self.get_reached_tip() {
            *self.content.lock() = reopened;
            self.report_installation();
        }
        // A sector that stays bad must not be written in a loop.
        Ok(scanner.read_batch_bytes(location)?.is_some())
    }
}
