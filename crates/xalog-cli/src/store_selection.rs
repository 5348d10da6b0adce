//! Which stores a subcommand uses. A flag overrides a variable, and variables must not contradict each other.

use std::{env, path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{ArgMatches, Args, FromArgMatches, error::ErrorKind};
use xalog_client::{
    AdminClient, Client, ClientOptions, FleetEndpoint, FleetFile, TlsContext, split_endpoint,
};

use crate::{
    arguments::{DEFAULT_ENDPOINT, ExplicitFlags, TlsArguments, parse_duration, parse_store_id},
    exit_status::ExitStatus,
};

/// Flatten it before `--endpoints`, which it must be able to see.
#[derive(Args, Clone)]
pub struct FleetFlag {
    #[command(flatten)]
    explicit_flags: ExplicitFlags,
    /// The fleet file, which has each store's name, ID and addresses
    #[arg(long, env = "XALOG_FLEET", value_name = "FILE")]
    pub fleet: Option<PathBuf>,
}

impl FleetFlag {
    /// Returns `None` if the flag `--endpoints` overrides `XALOG_FLEET`.
    pub fn open_file(&self) -> Result<Option<FleetFile>> {
        if self.explicit_flags.contains("endpoints") {
            self.explicit_flags.refuse_flag("fleet", "--endpoints lists the stores")?;
            return Ok(None);
        }
        Ok(self.fleet.as_ref().map(FleetFile::open).transpose()?)
    }
}

/// Flatten it last, since it sets the help heading.
#[derive(Args, Clone)]
#[command(next_help_heading = "Connection")]
pub struct SelectionFlags {
    #[command(flatten)]
    fleet_flag: FleetFlag,
    /// The store's name in the fleet file
    #[arg(long, value_name = "NAME", requires = "fleet")]
    store: Option<String>,
    /// The node's address, or those of a group's members joined by +
    #[arg(long, env = "XALOG_ENDPOINT", value_name = "HOST:PORT", default_value = DEFAULT_ENDPOINT)]
    endpoint: String,
    /// Refuse any store but this one
    #[arg(long, env = "XALOG_STORE_ID", value_name = "HEX", value_parser = parse_store_id)]
    store_id: Option<[u8; 16]>,
    /// Longest wait for each response
    #[arg(long, env = "XALOG_TIMEOUT", value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    tls: TlsArguments,
}

/// The result of [`SelectionFlags`].
#[derive(Clone)]
pub struct Selection {
    /// Only its timeout and TLS files apply if `whole_fleet` is set.
    pub connection: ConnectionArguments,
    /// Every store of the fleet file, unless a flag has chosen one.
    pub whole_fleet: Option<Vec<FleetEndpoint>>,
}

impl Selection {
    /// The stores of `whole_fleet`, or else the one of `connection`.
    pub fn list_connections(&self) -> Vec<ConnectionArguments> {
        match &self.whole_fleet {
            Some(stores) => stores.iter().map(|store| self.connection.with_fleet_endpoint(store)).collect(),
            None => vec![self.connection.clone()],
        }
    }

    fn require_one_store(self) -> Result<ConnectionArguments> {
        match self.whole_fleet.as_deref() {
            Some([store, _, ..]) => Err(ExitStatus::InvalidArgument.with_message(format!(
                "--store is missing; the fleet file {:?} has {}",
                store.get_file().get_path(),
                store.get_file().get_fleet().describe_names()
            ))),
            _ => Ok(self.list_connections().remove(0)),
        }
    }
}

impl SelectionFlags {
    /// `XALOG_FLEET` is often set for a whole shell, so it must not redirect a command that is meant for another store.
    fn check_variables(&self, file: &FleetFile) -> Result<()> {
        let conflict = if self.fleet_flag.explicit_flags.contains("fleet") {
            return Ok(());
        } else if env::var_os("XALOG_ENDPOINT").is_some() {
            "XALOG_FLEET and XALOG_ENDPOINT are both set"
        } else if self.store_id.is_some_and(|store_id| file.get_fleet().find_by_id(&store_id).is_none()) {
            "the file in XALOG_FLEET lacks the store in XALOG_STORE_ID"
        } else {
            return Ok(());
        };
        let message = format!("{conflict}; unset one, or choose with --store, --fleet or --endpoint");
        Err(ExitStatus::InvalidArgument.with_message(message))
    }

    /// With `has_endpoint_list`, the flag `--endpoints` has chosen the stores.
    pub fn select_stores(&self, has_endpoint_list: bool) -> Result<Selection> {
        let explicit_flags = &self.fleet_flag.explicit_flags;
        let connection = ConnectionArguments {
            endpoint: self.endpoint.clone(),
            store_id: self.store_id,
            timeout: self.timeout,
            fleet_endpoint: None,
            tls_context: self.tls.start_reloading()?,
        };
        if has_endpoint_list {
            for name in ["fleet", "store"] {
                explicit_flags.refuse_flag(name, "--endpoints lists the stores")?;
            }
            return Ok(Selection { connection, whole_fleet: None });
        }
        let Some(file) = self.fleet_flag.open_file()? else {
            return Ok(Selection { connection, whole_fleet: None });
        };
        let (endpoint, store_id) = (
            Some(&self.endpoint).filter(|_| explicit_flags.contains("endpoint")),
            self.store_id.filter(|_| explicit_flags.contains("store_id")),
        );
        let fleet = file.get_fleet();
        let listed_store = match (store_id, endpoint) {
            (Some(store_id), _) => fleet.find_by_id(&store_id),
            (None, Some(endpoint)) => {
                split_endpoint(endpoint).find_map(|address| fleet.find_by_address(address))
            }
            (None, None) if self.store.is_some() => None,
            (None, None) => {
                self.check_variables(&file)?;
                return Ok(Selection { connection, whole_fleet: Some(file.list_endpoints()) });
            }
        };
        let Some(name) = self.store.as_ref().or(listed_store.map(|store| &store.name)) else {
            let reason = "it lists no such store; pass --store for a member that it lacks, such as a learner";
            explicit_flags.refuse_flag("fleet", reason)?;
            return Ok(Selection { connection, whole_fleet: None });
        };
        let mut connection = connection.with_fleet_endpoint(&file.get_endpoint(name)?);
        if store_id.is_some() && store_id != connection.store_id {
            explicit_flags.refuse_flag("store_id", &format!("store {name} has another ID"))?;
        }
        if let Some(endpoint) = endpoint {
            connection.endpoint.clone_from(endpoint);
        }
        Ok(Selection { connection, whole_fleet: None })
    }
}

/// How a subcommand reaches one store. It has the flags of [`SelectionFlags`].
#[derive(Clone)]
pub struct ConnectionArguments {
    pub endpoint: String,
    pub store_id: Option<[u8; 16]>,
    pub timeout: Duration,
    /// Set if a fleet file lists the store. `endpoint` may be one of its members.
    pub fleet_endpoint: Option<FleetEndpoint>,
    pub tls_context: Option<TlsContext>,
}

impl ConnectionArguments {
    fn with_fleet_endpoint(&self, store: &FleetEndpoint) -> Self {
        Self {
            endpoint: store.get_endpoint().into(),
            store_id: Some(store.get_store().id),
            fleet_endpoint: Some(store.clone()),
            ..self.clone()
        }
    }

    pub fn get_store_name(&self) -> Option<&str> {
        Some(&self.fleet_endpoint.as_ref()?.get_store().name)
    }

    pub fn build_client_options(&self) -> Result<ClientOptions> {
        Ok(ClientOptions {
            expected_store_id: self.store_id.map(Vec::from),
            fleet_endpoint: self.fleet_endpoint.clone(),
            request_timeout: self.timeout,
            // A command may have begun on a restored copy, and resume or reconnect on the original.
            skip_stale_mark: true,
            tls_context: self.tls_context.clone(),
            ..ClientOptions::default()
        })
    }

    pub fn create_admin_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(&self.endpoint, self.build_client_options()?)?)
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.endpoint, self.build_client_options()?)?)
    }
}

/// Arguments that are computed from the flags `Flags` while the command line is parsed.
#[macro_export]
macro_rules! derive_arguments {
    ($arguments:ty, $flags:ty, $convert:expr) => {
        impl clap::FromArgMatches for $arguments {
            fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
                $crate::store_selection::convert_flags::<$flags, Self>(matches, $convert)
            }

            fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
                Self::from_arg_matches(matches).map(|updated| *self = updated)
            }
        }

        impl clap::Args for $arguments {
            fn augment_args(command: clap::Command) -> clap::Command {
                <$flags>::augment_args(command)
            }

            fn augment_args_for_update(command: clap::Command) -> clap::Command {
                <$flags>::augment_args_for_update(command)
            }
        }
    };
}

/// For [`derive_arguments`].
pub fn convert_flags<F: FromArgMatches, T>(
    matches: &ArgMatches,
    convert: fn(F) -> Result<T>,
) -> Result<T, clap::Error> {
    convert(F::from_arg_matches(matches)?)
        .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")))
}

derive_arguments!(Selection, SelectionFlags, |flags| flags.select_stores(false));
derive_arguments!(ConnectionArguments, SelectionFlags, |flags| flags
    .select_stores(false)?
    .require_one_store());
