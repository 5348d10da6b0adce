//! The store's identity, and the manifest that lists its segments.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    directory::LogDirectory, error::LogError, format::get_max_format, metadata_file,
    segment_lengths::SegmentLengths, timeline::Timelines,
};

/// The format version with which the log was created. Versions 1 and 2 did not record it; see
/// [`crate::LogDirectory::infer_creation_version`].
pub const CREATION_VERSION_PROPERTY: &str = "creation-version";
/// The store has had mirrors, so each of its copies has a state file, unless that is lost.
pub const REPLICATED_PROPERTY: &str = "replicated";
pub const IDENTITY_FILE_NAME: &str = "identity";
pub const MANIFEST_FILE_NAME: &str = "manifest";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub [u8; 16]);

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for StoreId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Written once, when the log is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub store_id: StoreId,
    /// Never sent to clients, so that no stored value can imitate a batch header.
    pub salt: u64,
}

/// One start of the process. It wrote the records from `first_sequence` up to the next incarnation's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// A counter in the high 32 bits. The low 32 bits are random, so that a restored copy of the
    /// log does not repeat an ID that the original used.
    pub id: u64,
    pub first_sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Manifest {
    pub store_id: StoreId,
    /// Every segment, with the length that its file had when it was listed.
    pub segments: SegmentLengths,
    pub next_head_number: u64,
    pub next_sealed_number: u64,
    /// Every record up to this one was synced before this manifest was written.
    pub synced_sequence: u64,
    /// Oldest first. Batch headers name any incarnations that started after the last manifest write.
    pub incarnations: Vec<Incarnation>,
    /// Durable settings of the log's user.
    pub properties: BTreeMap<String, String>,
    /// The file has them as a property.
    #[serde(skip)]
    pub timelines: Timelines,
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self.copy_with_timelines_property().as_ref().unwrap_or(self), serializer)
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut manifest = Self::deserialize(deserializer)?;
        manifest.extract_timelines().map_err(serde::de::Error::custom)?;
        Ok(manifest)
    }
}

/// The high half of an incarnation ID, which is also an epoch. The low half is random.
pub fn get_epoch_counter(incarnation_id: u64) -> u64 {
    incarnation_id >> 32
}

impl Incarnation {
    /// Returns an ID whose counter follows that of `previous_id`.
    pub fn generate_id(previous_id: u64, random: u64) -> u64 {
        (get_epoch_counter(previous_id) + 1) << 32 | random >> 32
    }
}

impl Manifest {
    /// A new store has the newest format.
    pub fn new(store_id: StoreId) -> Self {
        Self::create_in_format(store_id, get_max_format())
    }

    pub(crate) fn create_in_format(store_id: StoreId, format: u32) -> Self {
        let mut manifest = Self {
            store_id,
            segments: Default::default(),
            next_head_number: 0,
            next_sealed_number: 0,
            synced_sequence: 0,
            incarnations: Vec::new(),
            properties: [(CREATION_VERSION_PROPERTY.into(), format.to_string())].into(),
            timelines: Timelines::default(),
        };
        manifest.raise_active_format(format);
        manifest
    }

    /// False for the manifest that an interrupted creation leaves.
    pub(crate) fn is_used(&self) -> bool {
        self.next_head_number > 0
    }

    pub fn sum_segment_lengths(&self) -> u64 {
        self.segments.get_total_bytes()
    }

    /// Incarnations below this ID may belong to a history whose loss the operator accepted.
    pub fn get_accepted_loss_bound(&self) -> u64 {
        self.timelines.ancestry.last().map_or(0, |timeline| timeline.incarnation_floor)
    }

    /// The ID that the next incarnation must follow.
    pub fn get_incarnation_floor(&self) -> u64 {
        self.incarnations.last().map_or(0, |incarnation| incarnation.id).max(self.get_accepted_loss_bound())
    }

    /// Whether the log contains the history that `incarnation_id` had written up to `sequence`.
    pub fn contains_point(&self, incarnation_id: u64, sequence: u64, last_sequence: u64) -> bool {
        self.incarnations.iter().position(|incarnation| incarnation.id == incarnation_id).is_some_and(
            |index| {
                self.incarnations
                    .get(index + 1)
                    .map_or(sequence <= last_sequence, |next| sequence < next.first_sequence)
            },
        )
    }
}

impl LogDirectory {
    /// Sets [`REPLICATED_PROPERTY`] for the next write of the manifest, and for the next file set. Returns whether it is new.
    pub fn mark_replicated(&self) -> bool {
        let is_new = !self.get_manifest().properties.contains_key(REPLICATED_PROPERTY);
        if is_new {
            self.set_volatile_property(REPLICATED_PROPERTY.into(), String::new());
        }
        is_new
    }

    /// Notes for the next write of the manifest that format version 2 created the log, if its identity says so.
    /// Only for a directory that was never a mirror or a backup: those encode the identity afresh.
    pub fn infer_creation_version(&self) -> Result<(), LogError> {
        if self.get_manifest().properties.contains_key(CREATION_VERSION_PROPERTY) {
            return Ok(());
        }
        let path = self.get_path().join(IDENTITY_FILE_NAME);
        let bytes = metadata_file::read_bytes(&*self.environment.file_system, &path)?;
        if let Some(version @ 2) = bytes.as_deref().and_then(metadata_file::peek_version) {
            self.set_volatile_property(CREATION_VERSION_PROPERTY.into(), version.to_string());
        }
        Ok(())
    }
}
