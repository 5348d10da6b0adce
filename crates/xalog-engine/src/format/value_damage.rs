//! Tells damage to values from a misplaced record, in a batch whose checksums do not cover a position.

use xalog_index::Value;
use xalog_log::Batch;

use super::records::{
    VALUE_CHECKSUM_SIZE, decode_record, get_stored_value, list_written_entries, split_stored_value,
};

/// Whether every record is the one that was written there. That holds if the batch's checksum would match with
/// intact values. It also holds if all damage ends before its record's last value: misplaced bytes that include
/// the start of a record also include the end of the one before.
pub fn has_only_value_damage(batch: &Batch<'_>) -> bool {
    // The offset of each damaged value's checksum, the value's end, and the mismatch of that checksum.
    let mut faults = Vec::new();
    let mut has_damaged_record_end = false;
    for record in batch.parse_records() {
        let Ok(record) = record else { return false };
        let Ok(content) = decode_record(&record) else { return false };
        let mut is_last_value_damaged = false;
        for (key, entry) in list_written_entries(&record, &content) {
            let Value::Location { offset, length, .. } = entry.value else { continue };
            let mask = split_stored_value(key, get_stored_value(&record, offset, length)).1;
            let difference = mask ^ record.seed.compute_mask(offset);
            is_last_value_damaged = difference != 0;
            if is_last_value_damaged {
                faults.push((offset, offset + VALUE_CHECKSUM_SIZE + length, difference));
            }
        }
        has_damaged_record_end |= is_last_value_damaged;
    }
    if !faults.is_empty() && !has_damaged_record_end {
        return true;
    }
    // Either the values are damaged, or their checksums. Four changed bytes equal that change of the CRC before them.
    batch.is_mismatch_explained(faults.iter().map(|(_, end, difference)| (*end, *difference)))
        || batch.is_mismatch_explained(faults.iter().map(|(start, _, difference)| (*start, *difference)))
}
