//! Mutual TLS for every connection between clients, nodes and followers, and the roles that certificates grant.

mod authorities;
mod caller;
mod context;
mod files;
mod handshake;
mod movable_stream;
mod pem_sections;
mod revocation;
mod server_chain;
mod usage;
mod warnings;

pub use caller::{Caller, PermissionDenied, Role};
pub use context::{TlsContext, TlsError, TlsOptions, TlsStatus};
pub use files::TlsFiles;
pub use handshake::{HANDSHAKE_TIMEOUT, Socket, accept_handshake, connect_handshake};
pub use usage::CertificateUsage;
pub use warnings::warn_of_rejection;
