use futures::future::BoxFuture;
use xalog_engine::Engine;
use xalog_log::ConfirmedLog;
use xalog_replication::group::GroupMember;

/// One copy of a store. The methods are those of [`GroupMember`].
pub trait HistorySource: Send + Sync {
    /// May block.
    fn get_confirmed_log(&self) -> Option<ConfirmedLog>;
    fn get_leading_engine(&self) -> Option<Engine>;
    /// May return early.
    fn wait_for_confirmation(&self, sequence: u64) -> BoxFuture<'_, ()>;
}

impl HistorySource for GroupMember {
    fn get_confirmed_log(&self) -> Option<ConfirmedLog> {
        self.get_confirmed_log()
    }

    fn get_leading_engine(&self) -> Option<Engine> {
        self.get_leading_engine()
    }

    fn wait_for_confirmation(&self, sequence: u64) -> BoxFuture<'_, ()> {
        Box::pin(self.wait_for_confirmation(sequence))
    }
}
