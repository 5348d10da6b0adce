use futures::future::BoxFuture;
use xalog_engine::Engine;
use xalog_log::ConfirmedLog;
use xalog_replication::group::GroupMember;

/// One copy of a store. The methods are those of [`GroupMember`].
pub trait HistorySource: Send + Sync {
    /// May block.
    fn get_confirmed_log(&self) -> Option<ConfirmedLog>;
    fn get_leading_engine(&self) -> Option<Engine>;
    /// For a source that does not lead. `None` if it reaches no leader.
    fn fetch_present_sequence(&self) -> BoxFuture<'_, Option<u64>> {
        Box::pin(async { None })
    }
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

    fn fetch_present_sequence(&self) -> BoxFuture<'_, Option<u64>> {
        Box::pin(self.fetch_present_sequence())
    }

    fn wait_for_confirmation(&self, sequence: u64) -> BoxFuture<'_, ()> {
        Box::pin(self.wait_for_confirmation(sequence))
    }
}
