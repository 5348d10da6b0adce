//! How a caller appears to operators.

use std::sync::Arc;

use tonic::metadata::MetadataMap;
use xalog_access::Permissions;
use xalog_engine::{RequestOrigin, StreamLiveness};
use xalog_proto::{CLIENT_NAME_METADATA, MAX_CLIENT_NAME_LENGTH};

#[derive(Clone)]
pub(crate) struct ClientIdentity {
    pub address: Arc<str>,
    /// The caller chooses it, so it proves nothing.
    pub name: Option<Arc<str>>,
}

/// The result is safe in an error message on a terminal. An unusable name must not fail a booking, so none is refused.
fn sanitize_name(bytes: &[u8]) -> Option<Arc<str>> {
    let name = String::from_utf8_lossy(bytes).escape_debug().to_string();
    (!name.is_empty()).then(|| name[..name.floor_char_boundary(MAX_CLIENT_NAME_LENGTH)].into())
}

impl ClientIdentity {
    pub fn new(address: Arc<str>, metadata: &MetadataMap) -> Self {
        let bytes = metadata.get_bin(CLIENT_NAME_METADATA).and_then(|value| value.to_bytes().ok());
        Self { address, name: bytes.and_then(|bytes| sanitize_name(&bytes)) }
    }

    pub fn get_label(&self) -> &Arc<str> {
        self.name.as_ref().unwrap_or(&self.address)
    }

    pub fn to_origin<'a>(
        &'a self,
        liveness: Option<&'a StreamLiveness>,
        permissions: Option<&'a Arc<Permissions>>,
    ) -> RequestOrigin<'a> {
        RequestOrigin { client: &self.address, client_name: self.name.as_ref(), liveness, permissions }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_escaped_and_truncated_between_characters() {
        assert_eq!(sanitize_name(b""), None);
        assert_eq!(&*sanitize_name("7@hämeenlinna/varaus".as_bytes()).unwrap(), "7@hämeenlinna/varaus");
        assert_eq!(&*sanitize_name(b"a\n\x1b[2J\xff").unwrap(), "a\\n\\u{1b}[2J\u{fffd}");
        assert_eq!(sanitize_name(format!("a{}", "ä".repeat(100)).as_bytes()).unwrap().len(), 119);
    }
}
