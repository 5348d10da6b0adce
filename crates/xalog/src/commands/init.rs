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
    /// Print the store ID as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { data_directory, json }: Arguments) -> anyhow::Result<()> {
    let store_id = create_store(&Environment::from_os(), &data_directory)?.to_string();
    Ok(print_line(if json {
        json!({ "store_id": store_id }).to_string()
    } else {
        format!("created store {store_id} in {data_directory:?}")
    })?)
}
