//! The file on disk, whose changes reach open connections.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Permissions, RuleSet, RuleSetError, Subject};

/// Polling the contents notices a rename, an overwrite and a swapped symbolic link alike.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_FILE_SIZE: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum RuleFileError {
    #[error("cannot read the access rules {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("invalid access rules {0:?}, {1}")]
    Invalid(PathBuf, RuleSetError),
}

#[derive(Clone, Copy)]
pub struct RuleFileStatus {
    /// The CRC-32C of the contents in use.
    pub checksum: u32,
    /// The file is unusable now, so earlier rules are in use.
    pub has_reload_failed: bool,
}

struct LoadedRules {
    contents: Vec<u8>,
    rules: Arc<RuleSet>,
    /// What the latest poll has read.
    polled_contents: Vec<u8>,
    failure: Option<String>,
}

pub struct RuleFile {
    path: PathBuf,
    loaded: Mutex<LoadedRules>,
    /// Increases after each change of the rules, so that a request need not take the mutex.
    generation: AtomicU64,
}

fn read_contents(path: &Path) -> Result<Vec<u8>, RuleFileError> {
    let read_file = || {
        let mut contents = Vec::new();
        if File::open(path)?.take(MAX_FILE_SIZE as u64 + 1).read_to_end(&mut contents)? > MAX_FILE_SIZE {
            return Err(io::Error::other(format!("the file has over {MAX_FILE_SIZE} bytes")));
        }
        Ok(contents)
    };
    read_file().map_err(|error| RuleFileError::Unreadable(path.into(), error))
}

fn parse_contents(path: &Path, contents: &[u8]) -> Result<Arc<RuleSet>, RuleFileError> {
    RuleSet::parse(contents).map(Arc::new).map_err(|error| RuleFileError::Invalid(path.into(), error))
}

impl RuleFile {
    pub fn load(path: &Path) -> Result<Arc<Self>, RuleFileError> {
        let contents = read_contents(path)?;
        let rules = parse_contents(path, &contents)?;
        let loaded = LoadedRules { polled_contents: contents.clone(), contents, rules, failure: None };
        Ok(Arc::new(Self { path: path.into(), loaded: loaded.into(), generation: 0.into() }))
    }

    /// Keeps the rules up to date until they are dropped.
    pub fn start_reloading(self: &Arc<Self>) -> io::Result<()> {
        let file = Arc::downgrade(self);
        let poll_file = move || {
            while Weak::upgrade(&file).inspect(|file| file.poll_file()).is_some() {
                thread::sleep(POLL_INTERVAL);
            }
        };
        thread::Builder::new().name("rules-reload".into()).spawn(poll_file).map(drop)
    }

    /// Uses only contents that two polls in a row have read, because the start of a file that is being written can be
    /// valid, and would revoke the applications after it. Reading and parsing hold no lock that a request needs.
    fn poll_file(&self) {
        let result = match read_contents(&self.path) {
            Ok(contents) => {
                let mut loaded = self.loaded.lock();
                if std::mem::replace(&mut loaded.polled_contents, contents.clone()) != contents {
                    return;
                }
                let is_changed = contents != loaded.contents;
                drop(loaded);
                if is_changed { self.replace_rules(contents) } else { Ok(()) }
            }
            Err(error) => Err(error),
        };
        let failure = result.err().map(|error| error.to_string());
        if std::mem::replace(&mut self.loaded.lock().failure, failure.clone()) != failure && failure.is_some()
        {
            tracing::warn!(reason = failure, "cannot reload the access rules; the previous ones stay in use");
        }
    }

    fn replace_rules(&self, contents: Vec<u8>) -> Result<(), RuleFileError> {
        let rules = parse_contents(&self.path, &contents)?;
        let application_count = rules.applications.len();
        {
            let mut loaded = self.loaded.lock();
            (loaded.contents, loaded.rules) = (contents, rules);
        }
        self.generation.fetch_add(1, Ordering::Release);
        tracing::info!(application_count, "reloaded the access rules");
        Ok(())
    }

    pub fn get_status(&self) -> RuleFileStatus {
        let loaded = self.loaded.lock();
        RuleFileStatus {
            checksum: crc32c::crc32c(&loaded.contents),
            has_reload_failed: loaded.failure.is_some(),
        }
    }

    /// The generation is read first, so a concurrent reload at worst causes another call.
    fn compute_permissions(&self, subject: Arc<Subject>) -> (u64, Arc<Permissions>) {
        let generation = self.generation.load(Ordering::Acquire);
        let rules = self.loaded.lock().rules.clone();
        (generation, Permissions::new(rules, subject).into())
    }
}

/// One connection's permissions, with the generation of their rules.
pub struct PermissionCache {
    file: Arc<RuleFile>,
    latest: Mutex<(u64, Arc<Permissions>)>,
}

impl PermissionCache {
    pub fn new(file: Arc<RuleFile>, subject: Subject) -> Self {
        Self { latest: file.compute_permissions(subject.into()).into(), file }
    }

    /// Returns the same allocation until the rules change.
    pub fn get_permissions(&self) -> Arc<Permissions> {
        let mut latest = self.latest.lock();
        if latest.0 != self.file.generation.load(Ordering::Acquire) {
            *latest = self.file.compute_permissions(latest.1.get_subject().clone());
        }
        latest.1.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;
    use crate::KeyAccess;

    fn format_rules(prefix: &str) -> String {
        format!("[[application]]\nname = 'a'\nsubjects = [{{ CN = 'a' }}]\nwrite = ['{prefix}']\n")
    }

    /// Polls twice, and returns the key that is writable then, and whether the reload has failed.
    fn reload_rules(cache: &PermissionCache) -> (Option<&'static str>, bool) {
        cache.file.poll_file();
        cache.file.poll_file();
        let is_writable =
            |key: &&str| cache.get_permissions().check_key(KeyAccess::Write, key.as_bytes()).is_ok();
        (["old", "new"].into_iter().find(is_writable), cache.file.get_status().has_reload_failed)
    }

    fn load_cache(path: &Path) -> PermissionCache {
        PermissionCache::new(RuleFile::load(path).unwrap(), Subject::from_attributes([("CN", "a")]))
    }

    #[test]
    fn previous_rules_stay_while_the_file_is_missing_empty_malformed_or_being_written() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rules.toml");
        fs::write(&path, format_rules("old")).unwrap();
        let cache = load_cache(&path);
        let new_text = format_rules("new");
        for contents in ["", &new_text[..new_text.len() - 3], &" ".repeat(MAX_FILE_SIZE + 1)] {
            fs::write(&path, contents).unwrap();
            assert_eq!(reload_rules(&cache), (Some("old"), true));
        }
        fs::remove_file(&path).unwrap();
        assert_eq!(reload_rules(&cache), (Some("old"), true));
        fs::write(&path, format_rules("old")).unwrap();
        assert_eq!(reload_rules(&cache), (Some("old"), false));

        fs::write(&path, &new_text[..new_text.find("write").unwrap()]).unwrap();
        cache.file.poll_file();
        assert!(cache.get_permissions().has_any_key(KeyAccess::Write));
        fs::write(&path, new_text).unwrap();
        assert_eq!(reload_rules(&cache), (Some("new"), false));
    }

    #[test]
    fn swap_of_a_directory_link_is_noticed() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let publish_version = |version| {
            fs::create_dir(get_path(version)).unwrap();
            fs::write(get_path(version).join("rules.toml"), format_rules(version)).unwrap();
            symlink(version, get_path("..data_tmp")).unwrap();
            fs::rename(get_path("..data_tmp"), get_path("..data")).unwrap();
        };
        publish_version("old");
        symlink("..data/rules.toml", get_path("rules.toml")).unwrap();
        let cache = load_cache(&get_path("rules.toml"));
        let old_checksum = cache.file.get_status().checksum;
        publish_version("new");
        assert_eq!(reload_rules(&cache), (Some("new"), false));
        assert_ne!(cache.file.get_status().checksum, old_checksum);
    }
}
