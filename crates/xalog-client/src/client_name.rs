//! The name under which operators see this process.

use std::{env, path::PathBuf, process};

use tonic::metadata::{BinaryMetadataValue, MetadataMap};
use xalog_proto::{CLIENT_NAME_METADATA, MAX_CLIENT_NAME_LENGTH};

fn get_program_name() -> String {
    let path = PathBuf::from(env::args_os().next().unwrap_or_default());
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

pub(crate) fn add_client_name(metadata: &mut MetadataMap, application_name: Option<&str>) {
    let application_name = application_name.map_or_else(get_program_name, String::from);
    let name = format!("{}@{}/{application_name}", process::id(), gethostname::gethostname().display());
    let name = &name[..name.floor_char_boundary(MAX_CLIENT_NAME_LENGTH)];
    metadata.insert_bin(CLIENT_NAME_METADATA, BinaryMetadataValue::from_bytes(name.as_bytes()));
}
