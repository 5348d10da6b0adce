//! The `lsm-tree` crate, with partitioned and unpinned filters and indexes so that memory is bounded.

use std::{path::Path, sync::Arc};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, SeqNo, SequenceNumberCounter,
    compaction::{
        Leveled,
        filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict},
    },
    config::PinningPolicy,
};
use xalog_index::{Entry, IndexOptions, Value};

use crate::subject::{Subject, is_obsolete};

fn decode_entry(bytes: &[u8]) -> Entry {
    let (version, kind, segment, offset, length) = postcard::from_bytes(bytes).unwrap();
    let value = if kind == 0 {
        Value::Location { segment, offset, length }
    } else {
        Value::Outcome { kind, time: offset }
    };
    Entry { version, value }
}

struct OutcomeFilter;

impl CompactionFilter for OutcomeFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let is_dropped =
            item.key()[0] == crate::OUTCOME_SPACE && is_obsolete(item.key(), &decode_entry(&item.value()?));
        Ok(if is_dropped { Verdict::Destroy } else { Verdict::Keep })
    }
}

impl Factory for OutcomeFilter {
    fn name(&self) -> &str {
        "outcomes"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Self)
    }
}

pub struct LsmTree {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    table_size: u64,
}

impl LsmTree {
    /// With `is_pinned`, it keeps the crate's defaults: faster, but memory grows with the upper levels.
    pub fn open(directory: &Path, options: IndexOptions, is_pinned: bool) -> Self {
        let sequence = SequenceNumberCounter::default();
        let mut config = Config::new(directory, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(options.cache_size as u64)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(options.max_open_files))))
            .with_compaction_filter_factory(Some(Arc::new(OutcomeFilter)));
        if !is_pinned {
            config = config
                .filter_block_partitioning_policy(PinningPolicy::all(true))
                .index_block_partitioning_policy(PinningPolicy::all(true))
                .filter_block_pinning_policy(PinningPolicy::all(false))
                .index_block_pinning_policy(PinningPolicy::all(false));
        }
        let tree = config.open().unwrap();
        sequence.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        Self { tree, sequence, table_size: options.table_size }
    }
}

impl Subject for LsmTree {
    fn insert(&self, key: &[u8], entry: Entry) {
        let fields = match entry.value {
            Value::Location { segment, offset, length } => (entry.version, 0, segment, offset, length),
            Value::Outcome { kind, time } => (entry.version, kind, 0, time, 0),
            Value::Tombstone => {
                self.tree.remove(key, self.sequence.next());
                return;
            }
        };
        self.tree.insert(key, &*postcard::to_slice(&fields, &mut [0; 40]).unwrap(), self.sequence.next());
    }

    fn get(&self, key: &[u8]) -> Option<Entry> {
        self.tree.get(key, SeqNo::MAX).unwrap().map(|bytes| decode_entry(&bytes))
    }

    fn count_range(&self, start: &[u8], end: &[u8], limit: usize) -> usize {
        self.tree
            .range(start..end, SeqNo::MAX, None)
            .take(limit)
            .map(|item| item.into_inner().unwrap())
            .collect::<Vec<_>>()
            .len()
    }

    fn write_checkpoint(&self) {
        self.tree.flush_active_memtable(self.sequence.get()).unwrap();
    }

    fn compact(&self) -> bool {
        let version_id = self.tree.current_version().id();
        let strategy = Leveled::default().with_table_target_size(self.table_size);
        self.tree.compact(Arc::new(strategy), self.sequence.get()).unwrap();
        self.tree.current_version().id() != version_id
    }

    fn is_compaction_behind(&self) -> bool {
        self.tree.l0_run_count() > 24
    }
}
