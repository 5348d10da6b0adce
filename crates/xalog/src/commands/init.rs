use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde_json::json;
use xalog_client::split_endpoint;
use xalog_engine::{Environment, create_store};
use xalog_fleet::{FleetEditor, FleetStore, edit_fleet_file};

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
    /// Add the store to this fleet file, which is created if it is missing
    #[arg(long, env = "XALOG_FLEET", value_name = "FILE", requires_all = ["store", "addresses"])]
    fleet: Option<PathBuf>,
    /// The store's name in the fleet file
    #[arg(long, value_name = "NAME", requires = "fleet")]
    store: Option<String>,
    /// Where the node, or each voter of the group, will listen
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "fleet")]
    addresses: Vec<String>,
    /// Print the store ID as a JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(
    Arguments { data_directory, fleet, store, addresses, json }: Arguments,
) -> anyhow::Result<()> {
    let addresses =
        Vec::from_iter(addresses.iter().flat_map(|endpoint| split_endpoint(endpoint)).map(String::from));
    let entry =
        fleet.zip(store).map(|(path, name)| (path, FleetStore { name, id: rand::random(), addresses }));
    if let Some((path, store)) = &entry {
        FleetEditor::read_file(path)?.put_store(store)?;
    }
    let store_id = create_store(&Environment::from_os(), &data_directory)?;
    if let Some((path, store)) = entry {
        let store = FleetStore { id: store_id.0, ..store };
        edit_fleet_file(&path, |editor| editor.put_store(&store)).with_context(|| {
            format!("created store {store_id} in {data_directory:?}; start it, and add it with `xalog register-stores`")
        })?;
    }
    let store_id = store_id.to_string();
    Ok(print_line(if json {
        json!({ "store_id": store_id }).to_string()
    } else {
        format!("created store {store_id} in {data_directory:?}")
    })?)
}
