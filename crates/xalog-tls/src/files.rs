//! Credentials in files, which are reloaded when they change.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use crate::{
    CertificateUsage,
    context::{Credentials, TlsContext, TlsError, TlsOptions},
};

/// Polling the contents notices a rename, an overwrite and a swapped symbolic link alike.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct TlsFiles {
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
    pub ca_path: PathBuf,
}

fn read_file(part: &'static str, path: &Path) -> Result<Vec<u8>, TlsError> {
    fs::read(path).map_err(|error| TlsError::Unreadable { part, path: path.into(), error })
}

/// Returns whether `options` differ from `loaded_options`, which they then replace.
fn load_options(
    context: &TlsContext,
    loaded_options: &mut TlsOptions,
    options: TlsOptions,
    usage: CertificateUsage,
) -> Result<bool, TlsError> {
    if options == *loaded_options {
        return Ok(false);
    }
    let credentials = Credentials::parse(&options)?;
    credentials.check_replacement_of(&context.credentials.read(), usage)?;
    *context.credentials.write() = credentials;
    *loaded_options = options;
    Ok(true)
}

impl TlsFiles {
    pub fn read_options(&self) -> Result<TlsOptions, TlsError> {
        Ok(TlsOptions {
            certificate_pem: read_file("certificate", &self.certificate_path)?,
            key_pem: read_file("key", &self.key_path)?,
            ca_pem: read_file("ca", &self.ca_path)?,
        })
    }

    /// Loads a client's files, and keeps the returned context up to date until the process exits.
    pub fn start_reloading(self) -> io::Result<TlsContext> {
        self.start_reloading_for(CertificateUsage::Client)
    }

    /// [`Self::start_reloading`] for any process. A renewed certificate must be fit for `usage`.
    pub fn start_reloading_for(self, usage: CertificateUsage) -> io::Result<TlsContext> {
        let options = self.read_options().map_err(io::Error::other)?;
        let context = TlsContext::new(&options).map_err(io::Error::other)?;
        let context = TlsContext { open_connections: Some(Arc::default()), ..context };
        let shared_context = context.clone();
        thread::Builder::new()
            .name("tls-reload".into())
            .spawn(move || self.poll_files(&shared_context, options, usage))?;
        Ok(context)
    }

    /// Returns why a part of the files is not in use.
    fn reload_files(
        &self,
        context: &TlsContext,
        loaded_options: &mut TlsOptions,
        usage: CertificateUsage,
    ) -> Result<(), String> {
        let reason = match self
            .read_options()
            .and_then(|options| load_options(context, loaded_options, options, usage))
        {
            Ok(has_changed) => {
                if has_changed {
                    tracing::info!("reloaded the TLS files");
                }
                return Ok(());
            }
            Err(error) => error.to_string(),
        };
        // A refused certificate may wait for a restart, and the removal of an authority must not.
        let result = read_file("ca", &self.ca_path).and_then(|ca_pem| {
            let options = TlsOptions { ca_pem, ..loaded_options.clone() };
            load_options(context, loaded_options, options, usage)
        });
        match result.map_err(|error| error.to_string()) {
            Ok(true) => tracing::info!("reloaded the TLS authorities, with the previous certificate"),
            Err(ca_reason) if ca_reason != reason => return Err(format!("{reason}; {ca_reason}")),
            _ => {}
        }
        Err(reason)
    }

    /// An unusable file leaves its previous contents in use: a renewal replaces one file at a time.
    fn poll_files(&self, context: &TlsContext, mut loaded_options: TlsOptions, usage: CertificateUsage) {
        let mut last_failure = None;
        loop {
            thread::sleep(POLL_INTERVAL);
            let previous_authorities = context.credentials.read().authorities.clone();
            let failure = self.reload_files(context, &mut loaded_options, usage).err();
            // The start of a CA file that is being written can be valid, so two polls must agree.
            let authorities = context.credentials.read().authorities.clone();
            if let Some(connections) = &context.open_connections
                && Arc::ptr_eq(&previous_authorities, &authorities)
            {
                connections.close_revoked_connections(&authorities);
            }
            if failure.is_some() && failure != last_failure {
                tracing::warn!(
                    reason = failure,
                    "cannot reload the TLS files; the previous contents of the unusable ones stay in use"
                );
            }
            context.credentials.write().status.has_reload_failed = failure.is_some();
            last_failure = failure;
        }
    }
}
