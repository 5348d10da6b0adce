//! How a session begins: a running node decides whether it may use the directory that now answers at a
//! mirror's address, and obtains its promise.

use xalog_log::LogTip;

use crate::{
    error::{Result, fail},
    history::History,
    mirror_set::{MirrorSet, MirrorState},
    protocol::{Link, ReplicaStatus, Request},
    split_brain::NO_WITNESS_REASON,
};

/// What a mirror had reported before a status request was sent to it.
#[derive(Clone, Copy)]
struct Expectation {
    id: u64,
    epoch: u64,
    tip: Option<LogTip>,
}

impl Expectation {
    fn new(mirror: &MirrorState, epoch: u64) -> Self {
        Self { id: mirror.id, epoch, tip: mirror.highest_tip }
    }

    fn has_kept_data(self, status: &ReplicaStatus) -> bool {
        (status.id, status.promised_epoch) == (self.id, self.epoch) && status.tip >= self.tip
    }

    /// Damage to the log leaves the promise intact, but a shorter log may be a disk that was rolled back.
    fn has_kept_promises(self, status: &ReplicaStatus) -> bool {
        Self { tip: status.tip.and(self.tip), ..self }.has_kept_data(status)
    }
}

impl MirrorSet {
    /// Returns the status of the mirror after its promise. This node's log may then overwrite its copy.
    pub async fn obtain_promise(&self, address: &str, link: &Link) -> Result<ReplicaStatus> {
        let status = link.call_for_status(Request::GetStatus).await?;
        self.check_promise(&status, link.epoch)?;
        let expectation = self
            .state
            .lock()
            .mirrors
            .get(address)
            .and_then(|mirror| mirror.is_ready.then(|| Expectation::new(mirror, link.epoch)));
        if let Some(expectation) = expectation.filter(|expectation| !expectation.has_kept_data(&status)) {
            self.update_mirror(address, |mirror| mirror.is_admitted = false);
            let has_witness = self.ask_other_members(address, link.epoch).await?;
            if !has_witness && !expectation.has_kept_promises(&status) {
                fail!(Refused, "{NO_WITNESS_REASON}");
            }
        }
        self.check_history(&status)?;
        let is_admitted = self.state.lock().mirrors.get(address).is_some_and(|mirror| mirror.is_admitted);
        let (request, version) = self.create_promise_request(is_admitted);
        let promised = link.call_for_status(request).await?;
        if promised.id != status.id || promised.tip < status.tip {
            fail!(Unreachable, "it was replaced during the handshake");
        }
        // Another node could append until the promise.
        self.check_history(&promised)?;
        self.update_mirror(address, |mirror| {
            (mirror.id, mirror.stored_version, mirror.is_admitted) =
                (promised.id, version, promised.is_admitted);
            (mirror.highest_tip, mirror.session_error) = (promised.tip, None);
        });
        Ok(promised)
    }

    fn check_promise(&self, status: &ReplicaStatus, epoch: u64) -> Result<()> {
        let store_id = self.engine.get_store_id();
        if let Some(other_id) = status.store_id.filter(|other_id| *other_id != store_id) {
            fail!(Refused, "it belongs to store {other_id}, not to store {store_id}");
        }
        if status.promised_epoch >> 32 > epoch >> 32 {
            fail!(
                Superseded,
                "it follows a node of epoch {}, which replaces epoch {epoch}",
                status.promised_epoch
            );
        }
        Ok(())
    }

    fn check_history(&self, status: &ReplicaStatus) -> Result<()> {
        let is_member = self.state.lock().mirrors.values().any(|mirror| mirror.id == status.id);
        match History::from_log(self.engine.get_log()).find_mirror_conflict(status, is_member) {
            Some(conflict) => fail!(Refused, "it {conflict}"),
            None => Ok(()),
        }
    }

    /// The mirror at `lost_address` has lost data, and so perhaps a promise to a successor, which has the promise of
    /// every member. Returns whether one of the others is a witness that there is no successor.
    async fn ask_other_members(&self, lost_address: &str, epoch: u64) -> Result<bool> {
        let others: Vec<(String, Option<Expectation>)> = {
            let state = self.state.lock();
            let describe_member = |(address, mirror): (&String, &MirrorState)| {
                (address.clone(), state.is_counting(mirror).then(|| Expectation::new(mirror, epoch)))
            };
            state
                .list_members()
                .filter(|(address, _)| *address != lost_address)
                .map(describe_member)
                .collect()
        };
        let mut has_witness = false;
        for (address, expectation) in others {
            let status = match self.connect(&address)?.call_for_status(Request::GetStatus).await {
                Ok(status) => status,
                Err(error) => {
                    fail!(
                        Unreachable,
                        "it has lost data, and counts again only after {address} answers: {error}"
                    )
                }
            };
            self.check_promise(&status, epoch)?;
            has_witness |= expectation.is_some_and(|expectation| expectation.has_kept_promises(&status));
        }
        Ok(has_witness)
    }
}
