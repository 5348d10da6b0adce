//! Replaces the damaged batches that keep a copy's log from opening.

use xalog_log::{
    Batch, IoAction, IoContext, Location, LogTip, SegmentId, batch::SegmentTag, read_synced_position,
};

use super::{Content, Replica, open_log};
use crate::{error::Result, repair::is_of_own_history};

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

    /// Returns the first damaged batch from `start` to `tip` or the end of the segment, and the offset of the next valid
    /// header.
    pub fn find_segment_damage(
        &self,
        start: Location,
        tip: Option<LogTip>,
    ) -> Result<Option<(Location, Option<u32>)>> {
        let end = tip.map(|tip| tip.next_batch).filter(|end| end.segment == start.segment);
        let (scanner, end_offset) = (self.create_scanner(), end.map_or(u32::MAX, |end| end.offset));
        let mut location = start;
        while location.offset < end_offset {
            match scanner.read_header(location)? {
                Some(header) if scanner.read_batch_bytes(location)?.is_some() => match header.ends_segment {
                    true => break,
                    false => location.offset += header.get_batch_length() as u32,
                },
                _ => return Ok(Some((location, scanner.find_next_header_offset(location)?))),
            }
        }
        Ok(None)
    }

    /// Whether `batch` is the one that this damaged copy had at its location. A deposed leader may have another there.
    fn is_own_batch(&self, batch: &Batch<'_>, salt: u64, is_from_origin: bool) -> Result<bool> {
        let (scanner, location) = (self.create_scanner(), batch.location);
        // An incarnation writes each location once, and a log with one of its batches has all of its earlier ones.
        if let Some(header) = scanner.read_header(location)? {
            return Ok(header.incarnation == batch.header.incarnation);
        }
        if is_from_origin {
            return Ok(true);
        }
        if !location.segment.is_head() {
            return Ok(scanner.is_of_own_sealed_segment(batch)?);
        }
        if scanner
            .find_later_header(location)?
            .is_some_and(|header| header.incarnation == batch.header.incarnation)
        {
            return Ok(true);
        }
        let Some(manifest) = self.get_manifest() else { return Ok(false) };
        let (file_system, tip) = (&*self.files.environment.file_system, batch.compute_tip());
        // After the last record that is known to be synced, a marker may be of an incarnation that is not listed yet.
        let required_sequence = tip.sequence + u64::from(batch.header.body_length == 0);
        let position = read_synced_position(file_system, &self.files.log_directory, salt, &manifest)?;
        Ok(position.is_some_and(|position| {
            position.incarnation == tip.incarnation && position.sequence >= required_sequence
        }) || (manifest.synced_sequence >= required_sequence
            && is_of_own_history(&manifest, manifest.synced_sequence, batch, |location| {
                scanner.read_header(location)
            })?))
    }

    /// Has no effect unless `bytes` are the batch that this damaged copy had at `location`. Returns whether it has
    /// written them.
    pub(crate) fn overwrite_damaged_batch(&self, location: Location, bytes: &[u8]) -> Result<bool> {
        self.overwrite_batch(location, bytes, false)
    }

    /// [`Self::overwrite_damaged_batch`] with a batch of the file set from which this directory was copied. That needs no
    /// header to identify it.
    pub fn overwrite_from_origin(&self, location: Location, bytes: &[u8]) -> Result<bool> {
        self.overwrite_batch(location, bytes, true)
    }

    fn overwrite_batch(&self, location: Location, bytes: &[u8], is_from_origin: bool) -> Result<bool> {
        let (Some(_), Some(identity)) = (self.get_damage(), self.get_identity()) else { return Ok(false) };
        let tag = SegmentTag::new(identity.salt, location.segment);
        let Some(batch) = Batch::parse(bytes, tag, location).filter(Batch::is_intact) else {
            return Ok(false);
        };
        let path = self.files.log_directory.join(location.segment.to_string());
        if !self.is_own_batch(&batch, identity.salt, is_from_origin)?
            || !self.create_scanner().has_damaged_extent(&batch)?
            || self.staging.is_marked_incomplete()?
        {
            return Ok(false);
        }
        let file =
            self.files.environment.file_system.open_for_writing(&path).with_path(IoAction::Open, &path)?;
        let write_result =
            file.write_at(batch.bytes, location.offset.into()).with_path(IoAction::Write, &path);
        let sync_result = file.sync().with_path(IoAction::Sync, &path);
        // Also after an error, because the cache outlives the process.
        write_result.and(sync_result).and(file.drop_cache().with_path(IoAction::Evict, &path))?;
        Ok(true)
    }

    /// [`Self::overwrite_damaged_batch`], after which it opens the log again, as a restart would. Returns whether that
    /// batch has become intact.
    pub(crate) fn restore_batch(&self, location: Location, bytes: &[u8]) -> Result<bool> {
        let (lock, _guard) = (self.lock.read(), self.removed_segments.lock());
        let scanner = self.create_scanner();
        if lock.is_none() || !self.overwrite_damaged_batch(location, bytes)? {
            return Ok(false);
        }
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
