//! The fleet file, which names each store with its ID and addresses. See `docs/fleet-file.md`.
//!
//! The Java and Python clients read the same file, and `proto/fleet-file-cases.toml` tests all three.

mod edit;
mod fleet;
mod parse;
mod reload;

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
};

pub use edit::{FleetEditor, edit_fleet_file};
pub use fleet::{Fleet, FleetStore, check_address, check_store_name};
pub use parse::ParseError;
pub use reload::{FleetEndpoint, FleetFile};

const MAX_FILE_SIZE: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FleetFileError {
    #[error("cannot read the fleet file {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("invalid fleet file {0:?}, {1}")]
    Invalid(PathBuf, ParseError),
    #[error("cannot write the fleet file {0:?}: {1}")]
    Unwritable(PathBuf, io::Error),
    #[error("the fleet file {0:?} is unchanged, because {1}")]
    InvalidEdit(PathBuf, String),
    #[error("the fleet file {path:?} has no store {name:?}; it has {known_names}")]
    UnknownStore { path: PathBuf, name: String, known_names: String },
}

fn read_contents(file: &File) -> io::Result<Vec<u8>> {
    let mut contents = Vec::new();
    if file.take(MAX_FILE_SIZE as u64 + 1).read_to_end(&mut contents)? > MAX_FILE_SIZE {
        return Err(io::Error::other(format!("the file has over {MAX_FILE_SIZE} bytes")));
    }
    Ok(contents)
}
