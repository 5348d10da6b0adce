//! The file's syntax, and the checks that go beyond TOML's.
//!
//! Every unknown key is an error. A later release that changes what the file means adds a key, so no earlier
//! reader accepts such a file.

use std::{borrow::Cow, collections::HashMap, ops::Range};

use toml_edit::{Document, Item, Key, TableLike};

use crate::{Fleet, FleetStore, check_address, check_store_name, fleet::quote_value};

/// A snapshot covers no more.
const MAX_STORE_COUNT: usize = 1024;
const MAX_ADDRESS_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct ParseError {
    pub line_number: usize,
    pub reason: String,
}

/// A byte offset in the text, and the reason.
type Violation = (usize, String);

fn locate_violation(text: &str, (offset, reason): Violation) -> ParseError {
    ParseError { line_number: text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1, reason }
}

fn get_offset(span: Option<Range<usize>>) -> usize {
    span.map_or(0, |span| span.start)
}

/// `contents` are UTF-8, or have a byte order mark.
pub(crate) fn decode_text(contents: &[u8]) -> Result<Cow<'_, str>, ParseError> {
    let (text, ..) = encoding_rs::UTF_8.decode(contents);
    match text.find([char::REPLACEMENT_CHARACTER, '\0']) {
        Some(offset) => Err(locate_violation(&text, (offset, "invalid text; save the file as UTF-8".into()))),
        None => Ok(text),
    }
}

fn parse_document(text: &str) -> Result<Document<&str>, ParseError> {
    Document::parse(text).map_err(|error| {
        let reason = error.message().replace(char::is_control, " ");
        let mut error = locate_violation(text, (get_offset(error.span()), reason));
        // Typographic quotes and no-break spaces look like the characters that TOML expects.
        let line = text.split('\n').nth(error.line_number - 1).unwrap_or_default();
        if let Some(character) = line.chars().find(|character| !character.is_ascii()) {
            error.reason += &format!("; the line has the character U+{:04X}", u32::from(character));
        }
        error
    })
}

fn check_keys(table: &dyn TableLike, known_keys: &[&str], expectation: &str) -> Result<(), Violation> {
    match table.iter().find(|(key, _)| !known_keys.contains(key)) {
        Some((key, _)) => Err((
            get_offset(table.key(key).and_then(Key::span)),
            format!(
                "unknown key {}; expected {expectation}, unless the file is for a later release",
                quote_value(key)
            ),
        )),
        None => Ok(()),
    }
}

struct StoreTable<'a> {
    table: &'a dyn TableLike,
    offset: usize,
}

impl StoreTable<'_> {
    fn create_violation(&self, key: &str, reason: String) -> Violation {
        (get_offset(self.table.key(key).and_then(Key::span)), reason)
    }

    fn parse_value<T>(&self, key: &str, parse: impl Fn(&Item) -> Result<T, String>) -> Result<T, Violation> {
        let item = self.table.get(key).ok_or_else(|| (self.offset, format!("the store has no {key}")))?;
        parse(item).map_err(|reason| self.create_violation(key, reason))
    }

    fn parse_store(&self) -> Result<FleetStore, Violation> {
        check_keys(self.table, &["name", "id", "addresses"], "name, id or addresses")?;
        let name = self.parse_value("name", |item| {
            let name = item.as_str().ok_or("name must be a string in quotes")?;
            check_store_name(name).map(|()| name.to_owned())
        })?;
        let id = self.parse_value("id", |item| {
            let id = item.as_str().ok_or("id must be a string in quotes")?;
            hex::FromHex::from_hex(id)
                .map_err(|_| format!("id is {}; expected 32 hexadecimal digits", quote_value(id)))
        })?;
        let addresses = self.parse_value("addresses", |item| {
            let array = item.as_array().filter(|array| (1..=MAX_ADDRESS_COUNT).contains(&array.len()));
            let addresses: Vec<&str> = array
                .and_then(|array| array.iter().map(|value| value.as_str()).collect())
                .ok_or(format!("addresses must be a list of 1 to {MAX_ADDRESS_COUNT} strings, such as [\"a:7420\", \"b:7420\"]"))?;
            addresses.into_iter().map(|address| check_address(address).map(|()| address.into())).collect()
        })?;
        Ok(FleetStore { name, id, addresses })
    }
}

fn list_store_tables<'a>(document: &'a Document<&str>) -> Result<Vec<StoreTable<'a>>, Violation> {
    check_keys(document.as_table(), &["store"], "[[store]]")?;
    let create_table = |table, span| StoreTable { table, offset: get_offset(span) };
    let tables = match document.get("store") {
        None => Some(Vec::new()),
        Some(Item::ArrayOfTables(tables)) => {
            Some(tables.iter().map(|table| create_table(table, table.span())).collect())
        }
        // As tools write it that generate TOML.
        Some(item) => item.as_array().and_then(|array| {
            array.iter().map(|value| Some(create_table(value.as_inline_table()?, value.span()))).collect()
        }),
    };
    let offset = get_offset(document.key("store").and_then(Key::span));
    tables.ok_or((offset, "each store must start with [[store]], in double brackets".into()))
}

fn parse_stores(document: &Document<&str>, previous: &Fleet) -> Result<Fleet, Violation> {
    let (mut fleet, mut names_by_address) = (Fleet::default(), HashMap::new());
    for table in list_store_tables(document)? {
        if fleet.stores.len() == MAX_STORE_COUNT {
            return Err((table.offset, format!("the file has over {MAX_STORE_COUNT} stores")));
        }
        let store = table.parse_store()?;
        let (name, id) = (&store.name, hex::encode(store.id));
        if fleet.find_by_name(name).is_some() {
            return Err(table.create_violation("name", format!("the name {name} is used twice")));
        }
        if let Some(other) = fleet.find_by_id(&store.id) {
            return Err(
                table.create_violation("id", format!("the id {id} is also that of store {}", other.name))
            );
        }
        for address in &store.addresses {
            if let Some(other_name) = names_by_address.insert(address.to_ascii_lowercase(), name.clone()) {
                let reason = format!("the address {address} is already listed for store {other_name}");
                return Err(table.create_violation("addresses", reason));
            }
        }
        if let Some(known) = previous.find_by_name(name).filter(|known| known.id != store.id) {
            let reason =
                format!("store {name} had the id {}, which only a restart can change", hex::encode(known.id));
            return Err(table.create_violation("id", reason));
        }
        if let Some(known) = previous.find_by_id(&store.id).filter(|known| known.name != *name) {
            let reason = format!("store {id} had the name {}, which only a restart can change", known.name);
            return Err(table.create_violation("name", reason));
        }
        fleet.stores.push(store);
    }
    Ok(fleet)
}

/// Accepts a text without stores, to which an edit may add the first.
pub(crate) fn parse_text(text: &str, previous: &Fleet) -> Result<Fleet, ParseError> {
    parse_stores(&parse_document(text)?, previous).map_err(|violation| locate_violation(text, violation))
}

impl Fleet {
    /// Returns the fleet that a process has after it has loaded `contents` in place of `self`, and the names of the stores
    /// that it keeps although `contents` lack them. They may have branches in doubt, and a truncated file can be valid.
    pub fn merge_contents(&self, contents: &[u8]) -> Result<(Self, Vec<String>), ParseError> {
        let listed = parse_text(&decode_text(contents)?, self)?;
        if listed.stores.is_empty() {
            return Err(ParseError { line_number: 1, reason: "the file has no [[store]]".into() });
        }
        let known_stores = self.stores.iter().map(|known| listed.find_by_id(&known.id).unwrap_or(known));
        let new_stores = listed.stores.iter().filter(|store| self.find_by_id(&store.id).is_none());
        let unlisted_stores = self.stores.iter().filter(|known| listed.find_by_id(&known.id).is_none());
        let stores = known_stores.chain(new_stores).cloned().collect();
        Ok((Self { stores }, unlisted_stores.map(|store| store.name.clone()).collect()))
    }
}
