//! The durable description of an index, which its owner stores.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{
    IndexError, Key,
    key::get_key_space,
    storage::format_file_name,
    table::{FileMetadata, Table, TableFile},
    tree::{IndexLayout, Role, Run, Tree},
};

/// Far above any table, and low enough that sums of sizes cannot overflow.
const MAX_FILE_SIZE: u64 = 1 << 40;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TableState {
    metadata: FileMetadata,
    first_key: Key,
    last_key: Key,
    is_trimmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RunState {
    key_space: u8,
    role: Role,
    tables: Vec<TableState>,
}

/// The serialized variant index is the format version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum FormatVersion {
    #[default]
    Version1,
    /// Adds the contents of some table files, by their numbers.
    Version2 { copies: BTreeMap<u64, ByteBuf> },
}

/// The list of tables. It has no checksum of its own. The default is an empty index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IndexState {
    format_version: FormatVersion,
    /// Newest first within each key space.
    runs: Vec<RunState>,
}

impl IndexState {
    pub(crate) fn append_run(&mut self, key_space: u8, role: Role, tables: &[Table]) {
        let describe_table = |table: &Table| TableState {
            metadata: table.file.metadata,
            first_key: table.first_key.clone(),
            last_key: table.last_key.clone(),
            is_trimmed: table.is_trimmed,
        };
        self.runs.push(RunState { key_space, role, tables: tables.iter().map(describe_table).collect() });
    }

    fn list_files(&self) -> impl Iterator<Item = &FileMetadata> {
        self.runs.iter().flat_map(|run| &run.tables).map(|table| &table.metadata)
    }

    /// Returns the names of the table files, relative to the index directory.
    pub fn list_file_names(&self) -> Vec<String> {
        self.list_files().map(|file| format_file_name(file.number)).collect()
    }

    /// Returns each table's file name, length and root checksum. That checksum covers all others.
    pub fn list_file_identities(&self) -> Vec<(String, u64, u32)> {
        self.list_files()
            .map(|file| (format_file_name(file.number), file.get_size(), file.root.checksum))
            .collect()
    }

    /// Validates the state and returns its trees. Run IDs count from 0, and all generations are 0.
    pub(crate) fn into_trees(self) -> Result<BTreeMap<u8, Tree>, IndexError> {
        let mut numbers: Vec<u64> = self.list_files().map(|file| file.number).collect();
        numbers.sort_unstable();
        if let Some(pair) = numbers.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(IndexError::InvalidState(format!("the index state lists table {} twice", pair[0])));
        }

        if let Some(file) = self.list_files().find(|file| file.get_size() > MAX_FILE_SIZE) {
            return Err(IndexError::InvalidState(format!(
                "the index state gives table {} {} bytes",
                file.number,
                file.get_size()
            )));
        }

        let mut trees: BTreeMap<u8, Tree> = BTreeMap::new();
        for (id, RunState { key_space, role, tables }) in self.runs.into_iter().enumerate() {
            let runs = &mut trees.entry(key_space).or_default().runs;
            let bounds = || tables.iter().flat_map(|table| [&table.first_key, &table.last_key]);
            let is_valid = bounds().is_sorted()
                && bounds().all(|key| get_key_space(key) == key_space)
                && tables.windows(2).all(|pair| pair[0].last_key < pair[1].first_key)
                && (role != Role::Input || runs.last().is_some_and(|previous| previous.role != Role::Idle));
            if !is_valid {
                return Err(IndexError::InvalidState(format!("run {id} of the index state is malformed")));
            }
            let create_table = |TableState { metadata, first_key, last_key, is_trimmed }| Table {
                file: TableFile::new(metadata),
                first_key,
                last_key,
                is_trimmed,
            };
            runs.push(Run {
                id: id as u64,
                generation: 0,
                role,
                tables: tables.into_iter().map(create_table).collect(),
            });
        }
        if let FormatVersion::Version2 { mut copies } = self.format_version {
            for file in list_table_files(&trees) {
                copies.remove(&file.metadata.number).map(|bytes| file.copy.get_or_init(|| bytes.into_vec()));
            }
        }
        Ok(trees)
    }
}

fn list_table_files(trees: &BTreeMap<u8, Tree>) -> impl Iterator<Item = &TableFile> {
    trees.values().flat_map(|tree| &tree.runs).flat_map(|run| run.tables.iter().map(|table| &*table.file))
}

/// A state whose files are not deleted while this value or a clone of it exists.
#[derive(Clone)]
pub struct PinnedState {
    pub(crate) trees: Arc<BTreeMap<u8, Tree>>,
}

impl PinnedState {
    pub(crate) fn new(layout: &IndexLayout) -> Self {
        Self { trees: Arc::new(layout.trees.clone()) }
    }

    pub fn get_state(&self) -> IndexState {
        let mut state = IndexState::default();
        for (key_space, tree) in self.trees.iter() {
            for run in &tree.runs {
                state.append_run(*key_space, run.role, &run.tables);
            }
        }
        let copies: BTreeMap<u64, ByteBuf> = list_table_files(&self.trees)
            .filter_map(|file| Some((file.metadata.number, file.copy.get()?.clone().into())))
            .collect();
        if !copies.is_empty() {
            state.format_version = FormatVersion::Version2 { copies };
        }
        state
    }

    /// Returns the names of the table files, relative to the index directory.
    pub fn list_file_names(&self) -> Vec<String> {
        self.get_state().list_file_names()
    }
}
