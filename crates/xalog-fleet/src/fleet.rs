//! The contents of a fleet file.

use std::net::Ipv6Addr;

const MAX_NAME_LENGTH: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FleetStore {
    pub name: String,
    pub id: [u8; 16],
    /// `HOST:PORT` of the node, or of the group's voters. Never empty.
    pub addresses: Vec<String>,
}

impl FleetStore {
    /// The addresses joined by `+`.
    pub fn format_endpoint(&self) -> String {
        self.addresses.join("+")
    }
}

/// The stores in the order of the file. A reload appends the new ones, so an index stays valid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    pub stores: Vec<FleetStore>,
}

impl Fleet {
    pub fn find_by_name(&self, name: &str) -> Option<&FleetStore> {
        self.stores.iter().find(|store| store.name == name)
    }

    pub fn find_by_id(&self, id: &[u8]) -> Option<&FleetStore> {
        self.stores.iter().find(|store| store.id == id)
    }

    pub fn find_by_address(&self, address: &str) -> Option<&FleetStore> {
        self.stores.iter().find(|store| store.addresses.iter().any(|own| own.eq_ignore_ascii_case(address)))
    }

    /// The first names, for a message.
    pub fn describe_names(&self) -> String {
        const MAX_LISTED_COUNT: usize = 10;
        let names = Vec::from_iter(self.stores.iter().take(MAX_LISTED_COUNT).map(|store| &store.name[..]));
        match self.stores.len() - names.len() {
            0 => names.join(", "),
            omitted_count => format!("{} and {omitted_count} more", names.join(", ")),
        }
    }
}

fn is_name_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"_.-".contains(&byte)
}

/// Shows characters that look like ASCII or like nothing, and no more than a message needs.
pub(crate) fn quote_value(value: &str) -> String {
    format!("\"{:.100}\"", value.escape_default().to_string())
}

pub fn check_store_name(name: &str) -> Result<(), String> {
    let has_valid_start = name.starts_with(|character: char| character.is_ascii_alphanumeric());
    if has_valid_start && name.len() <= MAX_NAME_LENGTH && name.bytes().all(is_name_byte) {
        return Ok(());
    }
    Err(format!(
        "name is {}; expected an ASCII letter or digit, and then up to {} letters, digits, '_', '.' or '-'",
        quote_value(name),
        MAX_NAME_LENGTH - 1
    ))
}

pub fn check_address(address: &str) -> Result<(), String> {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let is_host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(ip_address) => ip_address.parse::<Ipv6Addr>().is_ok(),
        None => !host.is_empty() && host.bytes().all(is_name_byte),
    };
    if is_host && !port.starts_with(['0', '+']) && port.parse::<u16>().is_ok() {
        return Ok(());
    }
    Err(format!("address is {}; expected one HOST:PORT in each string", quote_value(address)))
}
