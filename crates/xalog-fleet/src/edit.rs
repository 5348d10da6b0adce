//! Changing a fleet file atomically, with its comments, line endings, owner and permissions.

use std::{
    fs::{self, File, Metadata, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, Table, Value, value};

use crate::{
    Fleet, FleetFileError, FleetStore, MAX_FILE_SIZE,
    parse::{decode_text, parse_text},
    read_contents,
};

/// The file has no secret, and applications run as other users.
const NEW_FILE_MODE: u32 = 0o644;

/// The text of a fleet file, which is valid after each change.
#[derive(Clone)]
pub struct FleetEditor {
    path: PathBuf,
    document: DocumentMut,
    fleet: Fleet,
}

impl FleetEditor {
    fn parse_contents(path: &Path, contents: &[u8]) -> Result<Self, FleetFileError> {
        let create_error = |error| FleetFileError::Invalid(path.into(), error);
        let text = decode_text(contents).map_err(create_error)?;
        let fleet = parse_text(&text, &Fleet::default()).map_err(create_error)?;
        Ok(Self { path: path.into(), document: text.parse().expect("the text is valid"), fleet })
    }

    /// For trying a change before the work that it records. Nothing is written. A missing file has no stores.
    pub fn read_file(path: &Path) -> Result<Self, FleetFileError> {
        match File::open(path).and_then(|file| read_contents(&file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self::parse_contents(path, &[]),
            result => Self::parse_contents(
                path,
                &result.map_err(|error| FleetFileError::Unreadable(path.into(), error))?,
            ),
        }
    }

    pub fn get_fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// Also removes the comments.
    pub fn remove_all_stores(&mut self) {
        (self.document, self.fleet) = Default::default();
    }

    /// Adds `store`, or sets the addresses of the one that has its name and ID.
    pub fn put_store(&mut self, store: &FleetStore) -> Result<(), FleetFileError> {
        let create_error = |reason| FleetFileError::InvalidEdit(self.path.clone(), reason);
        let mut document = self.document.clone();
        match self.fleet.stores.iter().position(|listed| listed.name == store.name) {
            Some(index) if self.fleet.stores[index].id == store.id => {
                let addresses = document["store"][index]["addresses"].as_array_mut();
                set_addresses(addresses.expect("the text is valid"), &store.addresses);
            }
            Some(index) => {
                let (name, id) = (&store.name, hex::encode(self.fleet.stores[index].id));
                return Err(create_error(format!("the name {name} belongs to store {id}")));
            }
            None => append_store(&mut document, store),
        }
        self.fleet = parse_text(&document.to_string(), &Fleet::default())
            .map_err(|error| create_error(error.reason))?;
        self.document = document;
        Ok(())
    }
}

/// A new address takes the element of a removed one, or else the indentation of the last, so that comments stay.
fn set_addresses(array: &mut Array, addresses: &[String]) {
    let is_retained = |element: &Value| addresses.iter().any(|address| element.as_str() == Some(address));
    for address in addresses {
        if array.iter().any(|element| element.as_str() == Some(address)) {
            continue;
        }
        let removed_index = array.iter().position(|element| !is_retained(element));
        match removed_index {
            Some(index) => _ = array.replace(index, address),
            None => {
                let last_element = array.get_mut(array.len() - 1).expect("a store has an address");
                let suffix = last_element
                    .decor()
                    .suffix()
                    .and_then(|suffix| suffix.as_str())
                    .unwrap_or_default()
                    .to_owned();
                last_element.decor_mut().set_suffix("");
                let prefix =
                    last_element.decor().prefix().and_then(|prefix| prefix.as_str()).unwrap_or_default();
                let indentation = prefix.rfind('\n').map_or(" ", |index| &prefix[index..]).to_owned();
                // A comment after the last element's comma is in the array's trailer, and stays on its line.
                let trailer = suffix + array.trailing().as_str().unwrap_or_default();
                let (comments, closing) = trailer.split_at(trailer.rfind('\n').unwrap_or(0));
                let separator =
                    if comments.is_empty() || indentation.starts_with('\n') { &indentation } else { "\n" };
                array.push_formatted(Value::from(address).decorated(format!("{comments}{separator}"), ""));
                array.set_trailing(closing);
            }
        }
    }
    loop {
        let Some(index) = array.iter().position(|element| !is_retained(element)) else { return };
        remove_element(array, index);
    }
}

/// An element's prefix has the comment on the previous element's line, and the next prefix has its own.
fn remove_element(array: &mut Array, index: usize) {
    let decor = array.remove(index).decor().clone();
    let [prefix, suffix] =
        [decor.prefix(), decor.suffix()].map(|text| text.and_then(|text| text.as_str()).unwrap_or_default());
    let join_lines = |next_prefix: &str| {
        let next_prefix = format!("{suffix}{next_prefix}");
        let earlier_lines = &prefix[..prefix.rfind('\n').unwrap_or(0)];
        next_prefix.find('\n').map(|line_end| format!("{earlier_lines}{}", &next_prefix[line_end..]))
    };
    match array.get_mut(index) {
        Some(next) => {
            let next_prefix = next.decor().prefix().and_then(|prefix| prefix.as_str()).unwrap_or_default();
            let joined = join_lines(next_prefix).unwrap_or(prefix.into());
            next.decor_mut().set_prefix(joined);
        }
        None => {
            if let Some(trailer) = join_lines(array.trailing().as_str().unwrap_or_default()) {
                array.set_trailing(trailer);
            }
        }
    }
}

fn append_store(document: &mut DocumentMut, store: &FleetStore) {
    let mut table = Table::new();
    table.insert("name", value(&store.name));
    table.insert("id", value(hex::encode(store.id)));
    table.insert("addresses", value(Array::from_iter(&store.addresses)));
    if let Some(array) = document.get_mut("store").and_then(Item::as_array_mut) {
        return array.push(table.into_inline_table());
    }
    // The comments at the end of the file would otherwise follow the new store.
    let comments = document.trailing().as_str().unwrap_or_default().trim_end().to_owned();
    if !comments.is_empty() {
        table.decor_mut().set_prefix(comments + "\n\n");
        document.set_trailing("");
    }
    let tables = document.entry("store").or_insert(ArrayOfTables::new().into());
    tables.as_array_of_tables_mut().expect("the text is valid").push(table);
}

/// Returns the file that `path` has while its lock is held, or `None` if it has none.
fn lock_file(path: &Path) -> io::Result<Option<(File, Metadata)>> {
    loop {
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => return Ok(None),
            result => result?,
        };
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        file.lock()?;
        // The previous holder has replaced the file.
        let (locked, current) = (file.metadata()?, fs::metadata(path)?);
        if (locked.dev(), locked.ino()) == (current.dev(), current.ino()) {
            return Ok(Some((file, locked)));
        }
    }
}

/// Without `metadata` of a previous file, fails with `AlreadyExists` if another process has created one.
fn replace_file(path: &Path, metadata: Option<&Metadata>, text: &str) -> io::Result<()> {
    if text.len() > MAX_FILE_SIZE {
        return Err(io::Error::other(format!("it would have over {MAX_FILE_SIZE} bytes")));
    }
    // A symbolic link stays, and its target is replaced.
    let path = if metadata.is_some() { fs::canonicalize(path)? } else { std::path::absolute(path)? };
    let directory = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::with_prefix_in(".fleet-", directory)?;
    file.write_all(text.as_bytes())?;
    if let Some(metadata) = metadata {
        // Only root can give a file away. Another writer keeps the group, through which it may write.
        fchown(&file, Some(metadata.uid()), Some(metadata.gid()))
            .or_else(|_| fchown(&file, None, Some(metadata.gid())))?;
    }
    file.as_file()
        .set_permissions(metadata.map_or(Permissions::from_mode(NEW_FILE_MODE), Metadata::permissions))?;
    file.as_file().sync_all()?;
    if metadata.is_some() { file.persist(&path) } else { file.persist_noclobber(&path) }?;
    File::open(directory)?.sync_all()
}

/// Applies `edit` to the file at `path`, or creates that. Concurrent calls take turns, so `edit` must be quick. It runs
/// again if another process has created the file meanwhile. The result is UTF-8.
pub fn edit_fleet_file<T>(
    path: &Path,
    edit: impl Fn(&mut FleetEditor) -> Result<T, FleetFileError>,
) -> Result<T, FleetFileError> {
    let create_error = |error| FleetFileError::Unwritable(path.into(), error);
    loop {
        let locked = lock_file(path).map_err(create_error)?;
        let contents =
            locked.as_ref().map_or(Ok(Vec::new()), |(file, _)| read_contents(file)).map_err(create_error)?;
        let mut editor = FleetEditor::parse_contents(path, &contents)?;
        let previous_fleet = editor.fleet.clone();
        let result = edit(&mut editor)?;
        if editor.fleet == previous_fleet {
            return Ok(result);
        }
        let line_ending = if contents.contains(&b'\r') { "\r\n" } else { "\n" };
        let text =
            String::from_iter(editor.document.to_string().lines().flat_map(|line| [line, line_ending]));
        match replace_file(path, locked.as_ref().map(|(_, metadata)| metadata), &text) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            written => return written.map(|()| result).map_err(create_error),
        }
    }
}
