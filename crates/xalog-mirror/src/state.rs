//! The file `log/replica`: what a directory is, and what it has promised.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xalog_engine::{LOG_DIRECTORY_NAME, mirroring::REPLICA_FILE_NAME};
use xalog_log::{Environment, IoContext, LogError, StoreId, metadata_file};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    Mirror,
    /// A mirror that has not served yet. Another mirror may have records that it lacks.
    Promoted,
    Backup,
    /// A copy of a backup. It serves after it has caught up from mirrors, or its loss is accepted.
    Restored,
}

impl Role {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Node | Self::Promoted => "a node's store",
            Self::Mirror => "a mirror",
            Self::Backup => "a backup",
            Self::Restored => "a restored backup",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    /// Recognizes the mirror at another address.
    pub id: u64,
}

/// The epoch of the node that chose the members, and the count of its earlier choices.
pub type MembershipVersion = (u64, u64);

/// The mirrors that may hold the only other copy of an acknowledged record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub version: MembershipVersion,
    /// Sorted by address.
    pub members: Vec<Member>,
}

impl Membership {
    pub fn contains_id(&self, id: u64) -> bool {
        self.members.iter().any(|member| member.id == id)
    }

    pub fn contains_address(&self, address: &str) -> bool {
        self.members.iter().any(|member| member.address == address)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub role: Role,
    pub id: u64,
    /// Of a mirror: set by the first node that fences it.
    pub store_id: Option<StoreId>,
    pub promised_epoch: u64,
    pub membership: Membership,
    /// Of a mirror: it is a member, and has caught up since it last lost anything.
    pub is_admitted: bool,
    /// Of a node: members that the operator has dropped, and that it no longer waits for.
    pub dropped_addresses: Vec<String>,
}

fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join(LOG_DIRECTORY_NAME).join(REPLICA_FILE_NAME)
}

impl ReplicaState {
    pub fn new(environment: &Environment, role: Role) -> Self {
        Self {
            role,
            id: environment.scheduler.generate_random(),
            store_id: None,
            promised_epoch: 0,
            membership: Membership::default(),
            is_admitted: false,
            dropped_addresses: Vec::new(),
        }
    }

    /// `None` for an empty directory, and for a store that has never had a mirror.
    pub fn read(environment: &Environment, data_directory: &Path) -> Result<Option<Self>, LogError> {
        metadata_file::read(&*environment.file_system, &get_path(data_directory))
    }

    pub fn write(&self, environment: &Environment, data_directory: &Path) -> Result<(), LogError> {
        let (file_system, log_directory) =
            (&*environment.file_system, data_directory.join(LOG_DIRECTORY_NAME));
        file_system.create_directory(&log_directory).with_path("create", &log_directory)?;
        metadata_file::replace(file_system, &get_path(data_directory), &metadata_file::encode(self))
    }
}
