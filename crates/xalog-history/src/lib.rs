//! Reads a store's log as its history. `docs/change-feed.md` describes what consumers see.
//!
//! `xalog-log` retains and verifies the batches. A [`BatchStream`] follows them on any member, through its changes of
//! role, and passes them to a [`BatchDecoder`]. That of the change feed is [`ChangeDecoder`].

mod batch_range;
mod batch_stream;
mod change_decoder;
mod error;
mod snapshot_overlay;
mod source;

pub use batch_range::{BatchRange, read_batch_range};
pub use batch_stream::{BatchDecoder, BatchStream, Page, Readiness};
pub use change_decoder::{ChangeDecoder, Commits};
pub use error::StreamError;
pub use source::HistorySource;
