//! Seeded random operations, checked against a `BTreeMap`.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use xalog_index::{
    Direction, Entry, Generation, Index, IndexError, IndexOptions, IndexState, IndexView, Key, KeyUse,
    PendingView, PinnedState, Replacement, Value,
};
use xalog_platform::{
    file_system::ReadMode,
    simulated_disk::{Fault, IoKind, SimulatedDisk},
};

use crate::support::*;

const OUTCOME_SPACE: u8 = 2;

struct Observation {
    key: Key,
    entry: Entry,
    generation: Generation,
}

struct Simulation {
    random: SmallRng,
    disk: SimulatedDisk,
    options: IndexOptions,
    index: Index,
    key_count: u64,
    delete_probability: f64,
    version: u64,
    /// Outcomes with a lower version are obsolete.
    released_version: u64,
    model: Model,
    frozen_model: Model,
    flushed_model: Model,
    /// The first is the published checkpoint.
    pins: Vec<(PinnedState, Model)>,
    observations: Vec<Observation>,
    /// Each with the version at which it was taken.
    generations: Vec<(Generation, u64)>,
    pending_view: Option<(PendingView, Model)>,
    view: Option<(IndexView, Model)>,
}

fn is_released(entry: &Entry, released_version: u64) -> bool {
    matches!(entry.value, Value::Outcome { .. }) && entry.version < released_version
}

fn read_in_any_mode<T>(read: impl Fn(ReadMode) -> Result<T, IndexError>) -> T {
    match read(ReadMode::CachedOnly) {
        Err(IndexError::WouldBlock) => read(ReadMode::Blocking).unwrap(),
        result => result.unwrap(),
    }
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let disk = SimulatedDisk::new(seed);
        disk.set_cache_miss_probability(0.2);
        let options = IndexOptions {
            cache_size: [0, 4 << 10, 64 << 10, 1 << 20][random.random_range(0..4)],
            row_cache_percent: [0, 40, 100][random.random_range(0..3)],
            table_size: [1, 300, 2000, 1 << 20][random.random_range(0..4)],
            block_size: [1, 40, 500][random.random_range(0..3)],
            max_open_files: [1, 8, 256][random.random_range(0..3)],
            ..IndexOptions::default()
        };
        let index = try_open_index(&disk, &options, &IndexState::default()).unwrap();
        Self {
            key_count: [10, 200, 3000][random.random_range(0..3)],
            delete_probability: [0.0, 0.05, 0.5][random.random_range(0..3)],
            pins: vec![(index.pin_state(), Model::new())],
            random,
            disk,
            options,
            index,
            version: 0,
            released_version: 0,
            model: Model::new(),
            frozen_model: Model::new(),
            flushed_model: Model::new(),
            observations: Vec::new(),
            generations: Vec::new(),
            pending_view: None,
            view: None,
        }
    }

    fn generate_key(&mut self) -> Key {
        let number = self.random.random_range(0..self.key_count);
        let recent_number = self.version.saturating_sub(number % 50).to_be_bytes();
        match self.random.random_range(0..16) {
            // Short keys that are prefixes and zero-padded extensions of each other, and the empty key.
            0 => (0..number % 12).map(|bit| (number >> bit) as u8 & 1).collect::<Vec<_>>()[..].into(),
            1 => Key::from_parts(&[
                &[1],
                &vec![b'x'; [9, 30, 4200][number as usize % 3]],
                &[number as u8 % 16],
            ]),
            2..5 => Key::from_parts(&[&[OUTCOME_SPACE], &recent_number]),
            5..8 => Key::from_parts(&[&[3], &recent_number]),
            _ => Key::from_parts(&[&[1], number.to_string().as_bytes()]),
        }
    }

    fn is_visible(&self, entry: &Entry) -> bool {
        is_live(entry) && !is_released(entry, self.released_version)
    }

    fn get_visible_entries(&self, model: &Model) -> Model {
        model
            .iter()
            .filter(|(_, entry)| self.is_visible(entry))
            .map(|(key, entry)| (key.clone(), *entry))
            .collect()
    }

    fn insert_entry(&mut self) {
        self.version += 1;
        let key = self.generate_key();
        let entry = if key.first() == Some(&OUTCOME_SPACE) {
            create_outcome(self.version)
        } else if self.random.random_bool(self.delete_probability) {
            create_tombstone(self.version)
        } else {
            create_location(self.version)
        };
        self.model.insert(key.clone(), entry);
        self.index.insert(key, entry);
    }

    fn delete_range(&mut self) {
        let start = self.generate_key();
        let keys = self.model.range(start..).map(|(key, _)| key.clone());
        for key in keys.filter(|key| key.first() != Some(&OUTCOME_SPACE)).take(100).collect::<Vec<_>>() {
            self.version += 1;
            self.model.insert(key.clone(), create_tombstone(self.version));
            self.index.insert(key, create_tombstone(self.version));
        }
    }

    fn check_get(&mut self) {
        let key = self.generate_key();
        let generation = self.index.get_generation();
        let expected = self.model.get(&key).copied();
        let actual = read_in_any_mode(|mode| self.index.get(&key, mode));
        assert_eq!(
            actual.filter(|entry| self.is_visible(entry)),
            expected.filter(|entry| self.is_visible(entry)),
            "{key:?}"
        );
        if let Some(entry @ Entry { value: Value::Location { .. }, .. }) = actual {
            self.observations.push(Observation { key: key.clone(), entry, generation });
        }

        self.generations.push((generation, self.version));
        let (since, since_version) = self.generations[self.random.random_range(0..self.generations.len())];
        match read_in_any_mode(|mode| self.index.get_since(&key, since, mode)) {
            Some(entry) => assert_eq!(Some(entry), actual, "{key:?}"),
            None => assert!(
                !expected.is_some_and(|entry| self.is_visible(&entry) && entry.version > since_version),
                "{key:?}"
            ),
        }
    }

    fn check_peek_all(&mut self) {
        let keys: Vec<Key> = (0..self.random.random_range(0..300)).map(|_| self.generate_key()).collect();
        self.index.prefetch_keys(keys.iter().map(|key| (key, KeyUse::Insert)));
        let key_slices: Vec<&[u8]> = keys.iter().map(|key| &**key).collect();
        for mode in [ReadMode::CachedOnly, ReadMode::Blocking] {
            for (key, result) in keys.iter().zip(self.index.peek_all(&key_slices, mode)) {
                if mode == ReadMode::Blocking || !matches!(result, Err(IndexError::WouldBlock)) {
                    let expected = self.model.get(key).copied().filter(|entry| self.is_visible(entry));
                    assert_eq!(result.unwrap().filter(|entry| self.is_visible(entry)), expected, "{key:?}");
                }
            }
        }
    }

    fn check_replace(&mut self) {
        let mut observations = Vec::new();
        for _ in 0..[1, 1, 1, 3, 40][self.random.random_range(0..5)].min(self.observations.len()) {
            observations
                .push(self.observations.swap_remove(self.random.random_range(0..self.observations.len())));
        }
        let Some(generation) = observations.iter().map(|observation| observation.generation).min() else {
            return;
        };
        let value = Value::Location { segment: self.random.random(), offset: u32::MAX, length: u32::MAX };
        observations.sort_by(|left, right| left.key.cmp(&right.key));
        observations.dedup_by(|left, right| left.key == right.key);
        let replacements: Vec<_> = observations
            .iter()
            .map(|Observation { key, entry, .. }| Replacement {
                key,
                expected: *entry,
                new: Entry { value, ..*entry },
            })
            .collect();
        let results = self.index.replace_all_if_equal(&replacements, generation).unwrap();
        for (Replacement { key, expected, new }, is_replaced) in replacements.into_iter().zip(results) {
            assert_eq!(is_replaced, self.model[key] == expected, "{key:?}");
            if is_replaced {
                self.model.insert(key.into(), new);
            }
        }
    }

    fn check_scan(&mut self) {
        let direction = [Direction::Ascending, Direction::Descending][self.random.random_range(0..2)];
        // Repeated starts exercise what a scan remembers of earlier ones.
        let start = if self.random.random() {
            self.generate_key()
        } else {
            Key::from(&[self.random.random_range(0..4)][..])
        };
        let end = if self.random.random() { self.generate_key() } else { END_KEY.into() };
        let limit = [0, 1, 2, 20, 500][self.random.random_range(0..5)];
        let page =
            read_in_any_mode(|mode| self.index.scan_in_direction(&start, &end, direction, limit, mode));
        assert!(page.entries.len() <= limit);
        assert!(page.entries.is_sorted_by(|left, right| direction.compare_keys(&left.0, &right.0).is_lt()));
        assert!(page.entries.iter().all(|(_, entry)| is_live(entry) && entry.version <= page.max_version));
        let is_covered = |key: &Key| {
            page.entries.len() < limit
                || page.entries.last().is_some_and(|last| direction.compare_keys(key, &last.0).is_le())
        };
        let covered: Model = direction
            .orient_items(self.model.range::<Key, _>(&start..(&end).max(&start)))
            .take_while(|(key, _)| is_covered(key))
            .map(|(key, entry)| (key.clone(), *entry))
            .collect();
        // Only a flushed tombstone may be gone.
        for (key, entry) in covered.iter().filter(|(_, entry)| !is_live(entry)) {
            assert!(
                entry.version <= page.max_version || self.frozen_model.get(key) == Some(entry),
                "{key:?}"
            );
        }
        assert_eq!(
            self.get_visible_entries(&page.entries.iter().cloned().collect()),
            self.get_visible_entries(&covered)
        );

        (0..self.random.random_range(0..4)).for_each(|_| self.insert_entry());
        if self.random.random_bool(0.1) {
            self.index.freeze();
            self.frozen_model = self.model.clone();
        }
        if self.index.is_scan_current(&page.witness) {
            assert_eq!(
                read_in_any_mode(|mode| self.index.scan_in_direction(&start, &end, direction, limit, mode))
                    .entries,
                page.entries
            );
        }
    }

    /// One call starts a view, the next finishes it, and the third checks it.
    fn advance_views(&mut self) {
        if let Some((view, model)) = self.view.take() {
            for direction in [Direction::Ascending, Direction::Descending] {
                let page = read_in_any_mode(|mode| {
                    self.index.scan_in_view(Some(&view), &[], END_KEY, direction, usize::MAX, mode)
                });
                assert_eq!(
                    self.get_visible_entries(&page.entries.into_iter().collect()),
                    self.get_visible_entries(&model)
                );
            }
            let (mut position, last_end, mut entries) = (Key::default(), Key::from(END_KEY), Vec::new());
            let split_keys =
                self.index.find_split_keys(&view, &position, &last_end, 1 + model.len() % 4).unwrap();
            assert!(split_keys.len() <= model.len() % 4);
            for end in split_keys.into_iter().chain([last_end]) {
                assert!(position < end);
                while position != end {
                    let add_entry = |key: &[u8], entry| entries.push((Key::from(key), entry));
                    self.index
                        .sweep_view(&view, &mut position, &end, 1 + model.len() / 3, add_entry)
                        .unwrap();
                }
            }
            assert!(entries.is_sorted_by(|left, right| left.0 < right.0));
            assert_eq!(
                self.get_visible_entries(&entries.into_iter().collect()),
                self.get_visible_entries(&model)
            );
            for key in self.model.keys() {
                let entry = read_in_any_mode(|mode| self.index.get_in_view(&view, key, mode));
                let is_visible = |entry: &Entry| self.is_visible(entry);
                assert_eq!(entry.filter(is_visible), model.get(key).copied().filter(is_visible), "{key:?}");
            }
        }
        let previous_view = self.pending_view.replace((self.index.start_view(), self.model.clone()));
        self.view = previous_view.map(|(view, model)| (self.index.finish_view(view), model));
    }

    /// Sometimes makes a write fail. Returns whether `operation` succeeded.
    fn run_with_fault(
        &mut self,
        operation: impl Fn(&Index, &xalog_index::ObsoleteFilter) -> Result<(), IndexError>,
    ) -> bool {
        if self.random.random_bool(0.1) {
            let kind = [IoKind::Write, IoKind::Sync, IoKind::Create, IoKind::SyncDirectory]
                [self.random.random_range(0..4)];
            let skip_count = self.random.random_range(0..3);
            self.disk.schedule_fault(Fault { skip_count, ..Fault::fail_next(kind, "") });
        }
        let released_version = self.released_version;
        let result = operation(&self.index, &|_, entry| is_released(entry, released_version));
        self.disk.cancel_faults();
        let has_failed = !self.disk.take_injected_faults().is_empty();
        assert_eq!(matches!(result, Err(IndexError::Io { .. })), has_failed, "{result:?}");
        assert_eq!(result.is_ok(), !has_failed, "{result:?}");
        result.is_ok()
    }

    fn flush_and_pin(&mut self) {
        if self.run_with_fault(|index, is_obsolete| index.flush(is_obsolete)) {
            self.flushed_model = self.frozen_model.clone();
            self.pin_state();
        }
    }

    fn pin_state(&mut self) {
        self.pins.insert(0, (self.index.pin_state(), self.flushed_model.clone()));
        if self.pins.len() > 3 {
            self.pins.remove(self.random.random_range(1..self.pins.len()));
        }
    }

    fn reopen_after_power_loss(&mut self) {
        let (pin, model) = self.pins.swap_remove(self.random.random_range(0..self.pins.len()));
        self.disk.lose_power();
        self.index = try_open_index(&self.disk, &self.options, &pin.get_state()).unwrap();
        assert_eq!(
            self.get_visible_entries(&scan_all(&self.index).unwrap()),
            self.get_visible_entries(&model)
        );
        assert_eq!(self.disk.list_files(DIRECTORY).len(), pin.list_file_names().len());
        self.pins = vec![(self.index.pin_state(), model.clone())];
        (self.frozen_model, self.flushed_model, self.model) = (model.clone(), model.clone(), model);
        self.observations.clear();
        self.generations.clear();
        (self.pending_view, self.view) = (None, None);
    }

    fn run_operations(&mut self, operation_count: usize) {
        for operation_index in 0..operation_count {
            if operation_index % 150 == 0 {
                self.advance_views();
            }
            match self.random.random_range(0..1000) {
                0..500 => self.insert_entry(),
                500..504 if self.delete_probability > 0.0 => self.delete_range(),
                500..720 => self.check_get(),
                720..730 => self.check_peek_all(),
                730..780 => self.check_replace(),
                780..870 => self.check_scan(),
                870..890 => {
                    self.index.freeze();
                    self.frozen_model = self.model.clone();
                }
                890..905 => self.flush_and_pin(),
                905..980 => {
                    let is_behind = self.index.is_compaction_behind();
                    self.run_with_fault(|index, is_obsolete| {
                        index.compact(is_obsolete).map(|has_worked| assert!(has_worked || !is_behind))
                    });
                }
                980..985 => {
                    self.released_version = self.random.random_range(self.released_version..=self.version)
                }
                985..999 => self.index.delete_obsolete_tables().unwrap(),
                _ => {
                    self.index.freeze();
                    self.frozen_model = self.model.clone();
                    while !self.run_with_fault(|index, is_obsolete| index.flush(is_obsolete)) {}
                    self.flushed_model = self.model.clone();
                    self.run_with_fault(|index, is_obsolete| index.compact(is_obsolete).map(drop));
                    self.pin_state();
                    self.reopen_after_power_loss();
                }
            }
        }
    }

    fn finish(mut self) -> (Vec<u8>, u64) {
        let released_version = self.released_version;
        self.index.freeze();
        self.index.flush(&|_, entry| is_released(entry, released_version)).unwrap();
        while self.index.compact(&|_, entry| is_released(entry, released_version)).unwrap() {}
        assert_eq!(
            self.get_visible_entries(&scan_all(&self.index).unwrap()),
            self.get_visible_entries(&self.model)
        );

        self.pins.clear();
        (self.pending_view, self.view) = (None, None);
        self.index.delete_obsolete_tables().unwrap();
        let statistics = self.index.get_statistics();
        assert_eq!(self.disk.list_files(DIRECTORY).len(), statistics.table_count);
        assert_eq!((statistics.obsolete_bytes, statistics.memtable_bytes), (0, 0));
        assert!(statistics.cache_bytes <= self.options.cache_size && !self.index.is_compaction_behind());
        (
            postcard::to_stdvec(&self.index.pin_state().get_state()).unwrap(),
            self.disk.get_operation_count(None),
        )
    }
}

fn run_simulation(seed: u64) -> (Vec<u8>, u64) {
    println!("seed {seed}");
    let mut simulation = Simulation::new(seed);
    simulation.run_operations(4000);
    simulation.finish()
}

/// `XALOG_INDEX_SEED_COUNT` runs more seeds.
#[test]
fn random_operations_match_the_model() {
    let seed_count = std::env::var("XALOG_INDEX_SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        run_simulation(seed);
    }
}

#[test]
fn equal_seeds_give_equal_tables_and_io_counts() {
    for seed in 1000..1008 {
        assert_eq!(run_simulation(seed), run_simulation(seed));
    }
}
