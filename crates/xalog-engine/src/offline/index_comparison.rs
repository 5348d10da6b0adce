//! Compares two indexes with one sequential read of each.

use xalog_index::{Entry, Index, IndexView, Key, Value};
use xalog_platform::parallel::run_jobs;

use crate::{
    error::StoreError,
    format::keys::{OUTCOME_SPACE, ROW_SPACE},
};

/// Each page seeks in every run of both indexes.
const PAGE_ENTRY_COUNT: usize = 1 << 16;
/// Only the largest run is divided evenly, so the ranges differ in size.
const RANGES_PER_THREAD: usize = 4;

fn open_view(index: &Index) -> (&Index, IndexView) {
    (index, index.finish_view(index.start_view()))
}

/// Calls `on_difference` with the entries of `index` and of `other_index` for each key whose values differ, except
/// among outcomes. A tombstone equals no entry, and `None` is an empty index. Returns the number of entries in `index`
/// that point into the log.
pub(super) fn compare_indexes(
    index: &Index,
    other_index: Option<&Index>,
    thread_count: usize,
    on_difference: impl Fn(&[u8], Option<Entry>, Option<Entry>) + Sync,
) -> Result<u64, StoreError> {
    let ((index, view), other) = (open_view(index), other_index.map(open_view));
    let [start, end] = [ROW_SPACE, OUTCOME_SPACE].map(|key_space| Key::from(&[key_space][..]));
    let split_keys = index.find_split_keys(&view, &start, &end, thread_count * RANGES_PER_THREAD)?;
    let bounds = [vec![start], split_keys, vec![end]].concat();
    let compare_entries = |key: &[u8], entry: Option<Entry>, other_entry: Option<Entry>| {
        let get_value = |entry: Option<Entry>| entry.map_or(Value::Tombstone, |entry| entry.value);
        if get_value(entry) != get_value(other_entry) {
            on_difference(key, entry, other_entry);
        }
    };
    let counts = run_jobs(&mut vec![(); thread_count], bounds.windows(2), |(), range| {
        let (mut position, mut page, mut location_count) = (range[0].clone(), Vec::new(), 0);
        while position < range[1] {
            let mut other_position = position.clone();
            index.sweep_view(&view, &mut position, &range[1], PAGE_ENTRY_COUNT, |key, entry| {
                location_count += u64::from(matches!(entry.value, Value::Location { .. }));
                page.push((Key::from(key), entry));
            })?;
            let mut entries = page.drain(..).peekable();
            if let Some((other_index, other_view)) = &other {
                let visit_other_entry = |other_key: &[u8], other_entry| {
                    while let Some((key, entry)) = entries.next_if(|(key, _)| **key < *other_key) {
                        compare_entries(&key, Some(entry), None);
                    }
                    let entry = entries.next_if(|(key, _)| **key == *other_key).map(|(_, entry)| entry);
                    compare_entries(other_key, entry, Some(other_entry));
                };
                other_index.sweep_view(
                    other_view,
                    &mut other_position,
                    &position,
                    usize::MAX,
                    visit_other_entry,
                )?;
            }
            entries.for_each(|(key, entry)| compare_entries(&key, Some(entry), None));
        }
        Ok::<_, StoreError>(location_count)
    })?;
    Ok(counts.into_iter().sum())
}
