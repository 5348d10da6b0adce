//! The file on disk, whose changes reach a running process.

use std::{
    fmt,
    fs::File,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tokio::sync::watch;

use crate::{Fleet, FleetFileError, FleetStore, read_contents};

/// Polling the contents notices a rename, an overwrite and a swapped symbolic link alike.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

struct LoadedFile {
    path: PathBuf,
    fleet: watch::Sender<Arc<Fleet>>,
    /// Those of `fleet`. The mutex also orders concurrent reloads.
    contents: Mutex<Vec<u8>>,
}

/// A handle to a fleet file. Clones share its stores.
#[derive(Clone)]
pub struct FleetFile(Arc<LoadedFile>);

impl fmt::Debug for FleetFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "FleetFile({:?})", self.0.path)
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>, FleetFileError> {
    File::open(path)
        .and_then(|file| read_contents(&file))
        .map_err(|error| FleetFileError::Unreadable(path.into(), error))
}

impl FleetFile {
    /// Reads the file, and then reloads it on a thread until the last handle is dropped. A pipe is read only once.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, FleetFileError> {
        let path = path.as_ref();
        let create_error = |error| FleetFileError::Unreadable(path.into(), error);
        // The process may change its working directory.
        let path = std::path::absolute(path).map_err(create_error)?;
        let contents = read_file(&path)?;
        let (fleet, _) = Fleet::default()
            .merge_contents(&contents)
            .map_err(|error| FleetFileError::Invalid(path.clone(), error))?;
        let file = Self(Arc::new(LoadedFile {
            path,
            fleet: watch::Sender::new(fleet.into()),
            contents: contents.into(),
        }));
        if file.get_path().is_file() {
            file.start_polling().map_err(create_error)?;
        }
        Ok(file)
    }

    fn start_polling(&self) -> std::io::Result<()> {
        let file = Arc::downgrade(&self.0);
        let poll_file = move || {
            let mut previous_failure = None;
            loop {
                thread::sleep(POLL_INTERVAL);
                let Some(file) = file.upgrade() else { return };
                let failure = Self(file).reload().err().map(|error| error.to_string());
                if failure.is_some() && failure != previous_failure {
                    tracing::warn!(
                        reason = failure,
                        "cannot reload the fleet file; the previous stores stay in use"
                    );
                }
                previous_failure = failure;
            }
        };
        thread::Builder::new().name("fleet-reload".into()).spawn(poll_file).map(drop)
    }

    /// Applies the file's present contents, as the thread does twice a second. An error changes nothing.
    pub fn reload(&self) -> Result<(), FleetFileError> {
        let LoadedFile { path, fleet, contents } = &*self.0;
        let mut loaded_contents = contents.lock().expect("no holder panics");
        let contents = read_file(path)?;
        if contents == *loaded_contents {
            return Ok(());
        }
        let (merged, unlisted_names) = self
            .get_fleet()
            .merge_contents(&contents)
            .map_err(|error| FleetFileError::Invalid(path.clone(), error))?;
        if !unlisted_names.is_empty() {
            tracing::warn!(
                ?path,
                ?unlisted_names,
                "the fleet file lacks stores, which stay in use until a restart"
            );
        }
        tracing::info!(?path, store_count = merged.stores.len(), "reloaded the fleet file");
        fleet.send_replace(merged.into());
        *loaded_contents = contents;
        Ok(())
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    pub fn get_fleet(&self) -> Arc<Fleet> {
        self.0.fleet.borrow().clone()
    }

    fn create_endpoint(&self, index: usize) -> FleetEndpoint {
        let store = self.get_fleet().stores[index].clone();
        FleetEndpoint { file: self.clone(), index, endpoint: store.format_endpoint(), store }
    }

    /// One for each of [`Fleet::stores`].
    pub fn list_endpoints(&self) -> Vec<FleetEndpoint> {
        (0..self.get_fleet().stores.len()).map(|index| self.create_endpoint(index)).collect()
    }

    pub fn get_endpoint(&self, name: &str) -> Result<FleetEndpoint, FleetFileError> {
        Ok(self.create_endpoint(self.get_index(name)?))
    }

    /// The index in [`Fleet::stores`].
    pub fn get_index(&self, name: &str) -> Result<usize, FleetFileError> {
        let fleet = self.get_fleet();
        let index = fleet.stores.iter().position(|store| store.name == name);
        index.ok_or_else(|| FleetFileError::UnknownStore {
            path: self.0.path.clone(),
            name: name.into(),
            known_names: fleet.describe_names(),
        })
    }

    /// Returns the store at `index` of [`Fleet::stores`], once a reload has added it.
    pub async fn wait_for_endpoint(&self, index: usize) -> FleetEndpoint {
        let mut receiver = self.0.fleet.subscribe();
        drop(
            receiver.wait_for(|fleet| index < fleet.stores.len()).await.expect("this handle has the sender"),
        );
        self.create_endpoint(index)
    }
}

/// One store of a [`FleetFile`], as it was at one time.
#[derive(Clone, Debug)]
pub struct FleetEndpoint {
    file: FleetFile,
    index: usize,
    store: FleetStore,
    endpoint: String,
}

impl FleetEndpoint {
    pub fn get_file(&self) -> &FleetFile {
        &self.file
    }

    pub fn get_store(&self) -> &FleetStore {
        &self.store
    }

    /// The store's addresses, joined by `+`.
    pub fn get_endpoint(&self) -> &str {
        &self.endpoint
    }

    /// Returns the same store with its present addresses.
    pub fn refresh(&self) -> Self {
        self.file.create_endpoint(self.index)
    }
}
