//! Tells damage to values from a misplaced record, in a batch whose checksums do not cover a position.

use xalog_index::Value;
use xalog_log::Batch;

use super::records::{
    VALUE_CHECKSUM_SIZE, decode_record, get_stored_value, list_written_entries, split_stored_value,
};

/// Whether the batch's checksum would match if each damaged value were intact. Every record is then the one
/// that was written there.
pub fn has_only_value_damage(batch: &Batch<'_>) -> bool {
    // The offset of each damaged value's checksum, the value's end, and the mismatch of that checksum.
    let mut faults = Vec::new();
    for record in batch.parse_records() {
        let Ok(record) = record else { return false };
        let Ok(content) = decode_record(&record) else { return false };
        for (key, entry) in list_written_entries(&record, &content) {
            let Value::Location { offset, length, .. } = entry.value else { continue };
            let mask = split_stored_value(key, get_stored_value(&record, offset, length)).1;
            let difference = mask ^ record.seed.compute_mask(offset);
            if difference != 0 {
                faults.push((offset, offset + VALUE_CHECKSUM_SIZE + length, difference));
            }
        }
    }
    // Either the values are damaged, or their checksums. Four changed bytes equal that change of the CRC before them.
    batch.is_mismatch_explained(faults.iter().map(|(_, end, difference)| (*end, *difference)))
        || batch.is_mismatch_explained(faults.iter().map(|(start, _, difference)| (*start, *difference)))
}
