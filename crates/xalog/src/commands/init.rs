use std::path::PathBuf;

use clap::Args;
use serde_json::json;
use xalog_engine::{Environment, create_store};

use crate::output::print_line;

/// Create an empty store
///
/// Run it once for a new node, never to replace a lost disk: an empty store reports that nothing is
/// in doubt.
#[derive(Args)]
pub struct Arguments {
    /// Created if it is missing; must not hold a store
    #[arg(long, env = "XALOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Create an empty mirror for `xalog mirror` instead; the first node that uses it fills it
    #[arg(long, conflicts_with = "json")]
    mirror: bool,
    /// Print the store ID as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { data_directory, mirror, json }: Arguments) -> anyhow::Result<()> {
    if mirror {
        xalog_replication::create_mirror(&Environment::from_os(), &data_directory)?;
        return Ok(print_line(format_args!("created a mirror in {data_directory:?}"))?);
    }
    let store_id = create_store(&Environment::from_os(), &data_directory)?.to_string();
    Ok(print_line(if json {
        json!({ "store_id": store_id }).to_string()
    } else {
        format!("created store {store_id} in {data_directory:?}")
    })?)
}
