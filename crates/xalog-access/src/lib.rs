//! The rules of `xalog serve --access-rules`, and what they permit one certificate. See `docs/access-rules.md`.
//!
//! The engine's `xa::authorization` applies them to requests.

mod owner;
mod permissions;
mod prefix_set;
mod reload;
mod rules;
mod subject;

pub use permissions::{Denial, KeyAccess, Ownership, Permissions};
pub use reload::{PermissionCache, RuleFile, RuleFileError, RuleFileStatus};
pub use rules::{RuleSet, RuleSetError};
pub use subject::Subject;
