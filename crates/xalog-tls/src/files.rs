//! Credentials in files, which are reloaded when they change.

use std::{fs, io, path::PathBuf, thread, time::Duration};

use crate::context::{Credentials, TlsContext, TlsError, TlsOptions};

/// Polling the contents notices a rename, an overwrite and a swapped symbolic link alike.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct TlsFiles {
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
    pub ca_path: PathBuf,
}

impl TlsFiles {
    pub fn read_options(&self) -> Result<TlsOptions, TlsError> {
        let read_file = |part, path: &PathBuf| {
            fs::read(path).map_err(|error| TlsError::Unreadable { part, path: path.clone(), error })
        };
        Ok(TlsOptions {
            certificate_pem: read_file("certificate", &self.certificate_path)?,
            key_pem: read_file("key", &self.key_path)?,
            ca_pem: read_file("ca", &self.ca_path)?,
        })
    }

    /// Loads the files, and keeps the returned context up to date until the process exits.
    pub fn start_reloading(self) -> io::Result<TlsContext> {
        let options = self.read_options().map_err(io::Error::other)?;
        let context = TlsContext::new(&options).map_err(io::Error::other)?;
        let shared_context = context.clone();
        thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || self.poll_files(&shared_context, options))?;
        Ok(context)
    }

    /// Unusable files leave the credentials as they are: a renewal replaces one file at a time.
    fn poll_files(&self, context: &TlsContext, mut loaded_options: TlsOptions) {
        let mut last_failure = None;
        loop {
            thread::sleep(POLL_INTERVAL);
            let result = self.read_options().and_then(|options| {
                if options != loaded_options {
                    let credentials = Credentials::parse(&options)?;
                    credentials.check_replacement_of(&context.credentials.read())?;
                    *context.credentials.write() = credentials;
                    loaded_options = options;
                    tracing::info!("reloaded the TLS files");
                }
                Ok(())
            });
            let failure = result.err().map(|error| error.to_string());
            if failure.is_some() && failure != last_failure {
                tracing::warn!(
                    reason = failure,
                    "cannot reload the TLS files; the previous ones stay in use"
                );
            }
            context.credentials.write().status.has_reload_failed = failure.is_some();
            last_failure = failure;
        }
    }
}
