//! What keeps the fleet file current: `register-stores`, and the edits of the membership commands.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use futures::future::try_join_all;
use xalog_client::{Client, ClientOptions, FleetEndpoint, split_endpoint};
use xalog_fleet::{
    FleetEditor, FleetFileError, FleetStore, check_address, check_store_name, edit_fleet_file,
};
use xalog_replication::control::{MemberList, VotingRole};

use crate::{
    arguments::{ConnectionArguments, TlsArguments, parse_duration, split_endpoint_list},
    exit_status::ExitStatus,
    output::print_line,
};

/// Add running stores to a fleet file, or set their addresses
///
/// It asks each store for its ID, and creates the file if that is missing. One member's address suffices for a group.
#[derive(Args)]
pub struct RegisterArguments {
    /// Such as inventory=a:7420+b:7420. Without NAME, a store keeps its name, and a new one is store-N
    #[arg(value_name = "[NAME=]ENDPOINT", value_delimiter = ',', required = true)]
    stores: Vec<String>,
    /// The fleet file
    #[arg(long, env = "XALOG_FLEET", value_name = "FILE")]
    fleet: PathBuf,
    /// Longest wait for each response
    #[arg(long, env = "XALOG_TIMEOUT", value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    tls: TlsArguments,
}

/// The name is empty if `argument` has none.
async fn identify_store(argument: &str, options: &ClientOptions) -> Result<FleetStore> {
    let (name, endpoint) =
        argument.split_once('=').map_or((None, argument), |(name, endpoint)| (Some(name.trim()), endpoint));
    let mut addresses = Vec::from_iter(split_endpoint(endpoint).map(String::from));
    let check = name
        .map_or(Ok(()), check_store_name)
        .and(addresses.iter().try_for_each(|address| check_address(address)));
    check.map_err(|reason| ExitStatus::InvalidArgument.with_message(reason))?;
    let info = Client::new(endpoint, options.clone())?.get_store_info(Default::default()).await?;
    // Otherwise the members know each other by other addresses, which may be unreachable for clients.
    if addresses.iter().all(|address| info.member_addresses.contains(address)) {
        addresses = info.member_addresses;
        addresses.sort();
    } else if addresses.len() < info.member_addresses.len() {
        // One alias, or a learner, would be the only address at which a starting client finds the group.
        return Err(ExitStatus::InvalidArgument.with_message(format!(
            "the store at {endpoint} has {} voters, which advertise {:?}; pass one of those addresses, or \
             another address for each voter, joined by +",
            info.member_addresses.len(),
            info.member_addresses
        )));
    }
    let id =
        info.point.unwrap_or_default().store_id.try_into().ok().context("the store's ID is not 16 bytes")?;
    Ok(FleetStore { name: name.unwrap_or_default().into(), id, addresses })
}

pub async fn run_register(
    RegisterArguments { stores, fleet: path, timeout, tls }: RegisterArguments,
) -> Result<()> {
    let options =
        ClientOptions { request_timeout: timeout, skip_stale_mark: true, ..tls.build_client_options()? };
    let arguments = split_endpoint_list::<&str>(&stores);
    let stores = try_join_all(arguments.iter().map(|argument| identify_store(argument, &options))).await?;
    for (index, store) in stores.iter().enumerate() {
        if let Some(other_index) = stores[..index].iter().position(|other| other.id == store.id) {
            let (first, second) = (arguments[other_index], arguments[index]);
            let message = format!("{first} and {second} are the same store; + joins the members of a group");
            return Err(ExitStatus::InvalidArgument.with_message(message));
        }
    }
    let put_store = |editor: &mut FleetEditor, mut store: FleetStore| {
        if store.name.is_empty() {
            let fleet = editor.get_fleet();
            let mut unused_names = (1..)
                .map(|number| format!("store-{number}"))
                .filter(|name| fleet.find_by_name(name).is_none());
            let listed_name = fleet.find_by_id(&store.id).map(|listed| listed.name.clone());
            store.name = listed_name.or_else(|| unused_names.next()).expect("the numbers do not end");
        }
        editor.put_store(&store).map(|()| store)
    };
    let stores: Vec<FleetStore> = edit_fleet_file(&path, |editor| {
        stores.iter().map(|store| put_store(editor, store.clone())).collect()
    })?;
    for store in stores {
        print_line(format_args!(
            "{} is store {} at {}",
            store.name,
            hex::encode(store.id),
            store.format_endpoint()
        ))?;
    }
    Ok(())
}

/// A membership command's change of its store's addresses. It touches no others, so concurrent changes all apply.
pub struct AddressChange<'a> {
    /// `None` without a fleet file.
    store: Option<&'a FleetEndpoint>,
    old_address: Option<&'a str>,
    new_address: Option<&'a str>,
}

impl<'a> AddressChange<'a> {
    /// Fails, before the members change, if the file could not have `new_address`.
    pub fn prepare(
        connection: &'a ConnectionArguments,
        old_address: Option<&'a str>,
        new_address: Option<&'a str>,
    ) -> Result<Self> {
        let change = Self { store: connection.fleet_endpoint.as_ref(), old_address, new_address };
        if let (Some(store), Some(_)) = (change.store, new_address) {
            change.apply_to(
                &mut FleetEditor::read_file(store.get_file().get_path())?,
                store,
                new_address,
                &[],
            )?;
        }
        Ok(change)
    }

    /// `voters` replace addresses that would be empty.
    fn apply_to(
        &self,
        editor: &mut FleetEditor,
        store: &FleetEndpoint,
        new_address: Option<&str>,
        voters: &[&str],
    ) -> Result<(), FleetFileError> {
        let (path, known) = (store.get_file().get_path(), store.get_store());
        let mut store = editor.get_fleet().find_by_id(&known.id).cloned().ok_or_else(|| {
            FleetFileError::InvalidEdit(path.into(), format!("it no longer has store {}", known.name))
        })?;
        let is_same = |address: &str, other: Option<&str>| {
            other.is_some_and(|other| other.eq_ignore_ascii_case(address))
        };
        store.addresses.retain(|address| !is_same(address, self.old_address));
        if !store.addresses.iter().any(|address| is_same(address, new_address)) {
            store.addresses.extend(new_address.map(String::from));
        }
        if store.addresses.is_empty() {
            store.addresses.extend(voters.iter().map(|address| address.to_string()));
        }
        editor.put_store(&store)
    }

    /// `list` has the members after the change. The file lists no learner.
    pub fn record_in_fleet_file(&self, list: &MemberList) -> Result<()> {
        let Some(store) = self.store else { return Ok(()) };
        let voters = list.members.iter().filter(|member| member.role() != VotingRole::Learner);
        let voters = Vec::from_iter(voters.map(|member| member.address.as_str()));
        let new_address = self.new_address.filter(|address| voters.contains(address));
        edit_fleet_file(store.get_file().get_path(), |editor| self.apply_to(editor, store, new_address, &voters))
            .with_context(|| {
                format!("the members have changed, but the fleet file still needs these addresses for store {}: {voters:?}", store.get_store().name)
            })
    }
}
