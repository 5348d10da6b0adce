//! What the subcommands that query several stores share.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use serde_json::{Value, json};
use xalog_cli::{
    derive_arguments,
    store_selection::{Selection, SelectionFlags},
};
use xalog_client::{ClientError, ClientOptions, FleetEndpoint};
use xalog_proto::Xid;

use crate::{
    arguments::{ConnectionArguments, ExplicitFlags, split_endpoint_list},
    exit_status::ExitStatus,
    output::{escape_bytes, print_line, print_table},
};

/// `XALOG_ENDPOINTS` does not apply, so that a variable which is set for `status` does not change what a command for one
/// store does.
#[derive(Args)]
struct FleetFlags {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    /// Every store of the fleet, instead of --fleet; + joins the members of a group
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    endpoints: Vec<String>,
    #[command(flatten)]
    selection: SelectionFlags,
}

/// One store or several. Flatten it last.
#[derive(Clone)]
pub struct FleetArguments {
    explicit_flags: ExplicitFlags,
    endpoints: Vec<String>,
    /// Empty without a fleet file.
    fleet_endpoints: Vec<FleetEndpoint>,
    pub connection: ConnectionArguments,
}

derive_arguments!(FleetArguments, FleetFlags, |FleetFlags { explicit_flags, mut endpoints, selection }| {
    let Selection { connection, whole_fleet } = selection.select_stores(!endpoints.is_empty())?;
    let fleet_endpoints = whole_fleet.unwrap_or_default();
    endpoints.extend(fleet_endpoints.iter().map(|store| store.get_endpoint().into()));
    Ok(FleetArguments { explicit_flags, endpoints, fleet_endpoints, connection })
});

impl FleetArguments {
    pub fn is_fleet(&self) -> bool {
        !self.endpoints.is_empty()
    }

    fn find_fleet_endpoint(&self, endpoint: &str) -> Option<&FleetEndpoint> {
        self.fleet_endpoints.iter().find(|store| store.get_endpoint() == endpoint)
    }

    pub fn with_endpoints(&self, endpoints: Vec<String>) -> Self {
        Self { endpoints, ..self.clone() }
    }

    fn list_endpoints(&self) -> Result<Vec<&str>> {
        let endpoints: Vec<&str> = split_endpoint_list(&self.endpoints);
        let mut seen_endpoints = BTreeSet::new();
        let message = match endpoints.iter().find(|endpoint| !seen_endpoints.insert(**endpoint)) {
            Some(endpoint) => format!("--endpoints lists {endpoint:?} twice"),
            None if endpoints.is_empty() => {
                "--endpoints is missing or empty; pass it or --fleet, with every store".into()
            }
            None => return Ok(endpoints),
        };
        Err(ExitStatus::InvalidArgument.with_message(message))
    }

    /// Ignores `XALOG_STORE_ID`, which belongs to `XALOG_ENDPOINT`.
    pub fn build_client_options(&self) -> Result<ClientOptions> {
        self.explicit_flags
            .refuse_flag("store_id", "it checks the one store at --endpoint, not --endpoints")?;
        Ok(ClientOptions { expected_store_id: None, ..self.connection.build_client_options()? })
    }

    /// Each store's endpoint, with the options that its clients need. One store if this is no fleet.
    pub fn list_stores(&self) -> Result<Vec<(&str, ClientOptions)>> {
        if !self.is_fleet() {
            return Ok(vec![(&self.connection.endpoint, self.connection.build_client_options()?)]);
        }
        let options = self.build_client_options()?;
        let add_options = |endpoint| match self.find_fleet_endpoint(endpoint) {
            Some(store) => (endpoint, options.clone().with_fleet_endpoint(store)),
            None => (endpoint, options.clone()),
        };
        Ok(self.list_endpoints()?.into_iter().map(add_options).collect())
    }

    /// Runs `query` for all stores concurrently. Fails if this is no fleet.
    pub async fn query_stores<T>(
        &self,
        query: impl AsyncFn(&str, ClientOptions) -> Result<T, ClientError>,
    ) -> Result<FleetResults<'_, T>> {
        let endpoints = self.list_endpoints()?;
        let results =
            join_all(self.list_stores()?.into_iter().map(|(endpoint, options)| query(endpoint, options)))
                .await;
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        match errors.find(|error| matches!(error, ClientError::InvalidArgument(_))) {
            Some(error) => Err(error.clone().into()),
            None => Ok(FleetResults(endpoints.into_iter().zip(results).collect())),
        }
    }
}

/// One branch of a listing. The first two cells of `row` are left empty, for its transaction and its endpoint.
pub struct ListedBranch<const N: usize> {
    pub xid: Xid,
    /// Lower for an older branch.
    pub sort_key: i64,
    pub row: [String; N],
    pub object: Value,
}

/// Each endpoint with its result.
pub struct FleetResults<'a, T>(pub Vec<(&'a str, Result<T, ClientError>)>);

impl<T> FleetResults<'_, T> {
    pub fn list_responses(&self) -> impl Iterator<Item = (&str, &T)> {
        self.0.iter().filter_map(|(endpoint, result)| Some((*endpoint, result.as_ref().ok()?)))
    }

    fn list_errors(&self) -> impl Iterator<Item = (&str, &ClientError)> {
        self.0.iter().filter_map(|(endpoint, result)| Some((*endpoint, result.as_ref().err()?)))
    }

    pub fn format_errors_json(&self) -> Value {
        self.list_errors()
            .map(|(endpoint, error)| json!({ "endpoint": endpoint, "error": error.to_string() }))
            .collect()
    }

    /// Fails, and names the stores, unless all have answered.
    pub fn check_complete(&self) -> Result<()> {
        let Some((_, first_error)) = self.list_errors().next() else { return Ok(()) };
        let status = match first_error.get_node_error() {
            Some(error) if !error.retryable => first_error.into(),
            _ => ExitStatus::Unreachable,
        };
        let describe_error =
            |(endpoint, error): (&str, &ClientError)| escape_bytes(format!("{endpoint}: {error}").as_bytes());
        let lines: Vec<String> = self.list_errors().map(describe_error).collect();
        Err(status.with_message(format!(
            "no result from {} of {} stores:\n{}",
            lines.len(),
            self.0.len(),
            lines.join("\n")
        )))
    }

    /// Prints the branches grouped by global transaction, oldest first. With `json_object`, prints that
    /// object with the listing added, instead of a table.
    pub fn print_transactions<const N: usize>(
        &self,
        fleet: &FleetArguments,
        json_object: Option<Value>,
        mut header: [&str; N],
        list_branches: impl Fn(&T) -> Vec<ListedBranch<N>>,
    ) -> Result<()> {
        let mut branches = Vec::new();
        if !fleet.fleet_endpoints.is_empty() {
            header[1] = "STORE";
        }
        for (endpoint, response) in self.list_responses() {
            for mut branch in list_branches(response) {
                (branch.row[1], branch.object["endpoint"]) = (endpoint.into(), endpoint.into());
                if let Some(name) =
                    fleet.find_fleet_endpoint(endpoint).map(|store| &store.get_store().name[..])
                {
                    (branch.row[1], branch.object["store"]) = (name.into(), name.into());
                }
                branches.push(branch);
            }
        }
        branches.sort_by_key(|branch| branch.sort_key);
        let (mut groups, mut group_indexes) = (Vec::<Vec<ListedBranch<N>>>::new(), HashMap::new());
        for mut branch in branches {
            let group_index = *group_indexes.entry(branch.xid.to_transaction_xid()).or_insert(groups.len());
            groups.resize_with(groups.len().max(group_index + 1), Vec::new);
            branch.row[0] = (group_index + 1).to_string();
            groups[group_index].push(branch);
        }
        if let Some(mut object) = json_object {
            let format_group = |group: Vec<ListedBranch<N>>| {
                let xid = group[0].xid.to_transaction_xid().to_string();
                json!({ "xid": xid, "branches": Value::from_iter(group.into_iter().map(|branch| branch.object)) })
            };
            object["transactions"] = groups.into_iter().map(format_group).collect();
            object["unreachable"] = self.format_errors_json();
            print_line(object)?;
        } else if groups.is_empty() {
            eprintln!("No branch is listed by the {} stores that answered.", self.list_responses().count());
        } else {
            print_table(header, &groups.into_iter().flatten().map(|branch| branch.row).collect::<Vec<_>>())?;
        }
        self.check_complete()
    }
}
