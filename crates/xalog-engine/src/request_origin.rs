//! Where a request comes from.

use std::sync::Arc;

use crate::{state::stream_liveness::StreamLiveness, xa::authorization::CallerPermissions};

#[derive(Clone, Copy)]
pub struct RequestOrigin<'a> {
    /// The address of its connection. Admission is fair among these.
    pub client: &'a Arc<str>,
    /// Printable, and at most [`xalog_proto::MAX_CLIENT_NAME_LENGTH`] bytes. The client chooses it.
    pub client_name: Option<&'a Arc<str>>,
    /// That of its stream, which `bind_to_stream` requires.
    pub liveness: Option<&'a StreamLiveness>,
    pub permissions: CallerPermissions<'a>,
}
