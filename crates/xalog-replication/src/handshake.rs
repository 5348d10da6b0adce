//! How a session begins: a running node decides whether it may use the directory that now answers at a
//! mirror's address, and obtains its promise.

use xalog_log::{LogTip, get_epoch_counter};

use crate::{
    error::{Result, fail},
    history::History,
    mirror_set::MirrorSet,
    protocol::{Link, ReplicaStatus, Request},
    set_state::{MirrorState, SetState},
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
        self.has_kept_promises(status) && status.tip >= self.tip
    }

    /// Damage to the log leaves the promise intact, but only the last confirmed batch tells it from a rollback.
    fn has_kept_promises(self, status: &ReplicaStatus) -> bool {
        (status.id, status.promised_epoch) == (self.id, self.epoch) && status.reached_tip >= self.tip
    }
}

/// The best state of a member that has kept its promises.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Absent,
    /// It will count without the operator.
    CatchingUp,
    Counting,
}

impl MirrorSet {
    /// Returns the status of the mirror after its promise. This node's log may then overwrite its copy.
    pub async fn obtain_promise(&self, address: &str, link: &Link) -> Result<ReplicaStatus> {
        let status = self.inspect_copy(link).await?;
        self.check_promise(&status, link.epoch)?;
        let expectation = self
            .state
            .lock()
            .mirrors
            .get(address)
            .and_then(|mirror| mirror.is_ready.then(|| Expectation::new(mirror, link.epoch)));
        if self.state.lock().membership.has_elections {
            // A member knows whether it is admitted, and its readmission asks the witness.
            self.update_mirror(address, |mirror| mirror.is_admitted &= status.is_admitted);
        } else if let Some(expectation) =
            expectation.filter(|expectation| !expectation.has_kept_data(&status))
        {
            self.update_mirror(address, |mirror| mirror.is_admitted = false);
            let witness = self.ask_other_members(address, link.epoch).await?;
            match witness {
                _ if expectation.has_kept_promises(&status) => {}
                Witness::Counting => {}
                Witness::CatchingUp => fail!(
                    Unreachable,
                    "it has lost data, and counts again only after another mirror has caught up"
                ),
                Witness::Absent => fail!(Refused, "{NO_WITNESS_REASON}"),
            }
        }
        self.check_address(address, &status)?;
        self.check_history(&status)?;
        let keeps_admission = self.state.modify(|state| {
            let mirror = state.mirrors.get_mut(address)?;
            if !state.membership.has_elections {
                return Some(mirror.is_admitted);
            }
            let is_listed = state.membership.contains_id(status.id);
            (mirror.id, mirror.is_ready, mirror.has_joined) =
                (status.id, is_listed, is_listed && status.has_joined());
            // Only a member that was restored from a memory snapshot is admitted without all that it has confirmed.
            let keeps_admission = status.is_admitted && status.tip >= mirror.highest_tip;
            mirror.is_admitted &= keeps_admission;
            Some(keeps_admission)
        });
        let (request, version) =
            self.create_promise_request(address, status.promised_epoch, keeps_admission == Some(true)).await;
        let promised = link.call_for_status(request).await?;
        if promised.id != status.id || promised.tip < status.tip || promised.reached_tip < status.reached_tip
        {
            fail!(Unreachable, "it was replaced during the handshake");
        }
        // Another node could append until the promise.
        self.check_history(&promised)?;
        // A damaged copy must still show that tip during its repair, or any earlier image would pass for it.
        let reached_tip = status.reached_tip.filter(|_| !promised.is_discarded);
        self.update_mirror(address, |mirror| {
            (mirror.id, mirror.stored_version, mirror.is_admitted) =
                (promised.id, version, promised.is_admitted);
            (mirror.highest_tip, mirror.session_error) = (promised.tip.or(reached_tip), None);
            (mirror.process_id, mirror.has_joined) = (promised.process_id, promised.has_joined());
            mirror.start_id = promised.start_id;
        });
        Ok(promised)
    }

    async fn inspect_copy(&self, link: &Link) -> Result<ReplicaStatus> {
        // A group's member shows its admission instead.
        let request = match self.state.lock().membership.has_elections {
            true => Request::GetStatus,
            false => Request::InspectCopy { salt: Some(self.engine.get_log().get_identity().salt) },
        };
        link.call_for_status(request).await
    }

    fn check_promise(&self, status: &ReplicaStatus, epoch: u64) -> Result<()> {
        let store_id = self.engine.get_store_id();
        if let Some(other_id) = status.store_id.filter(|other_id| *other_id != store_id) {
            fail!(Refused, "it belongs to store {other_id}, not to store {store_id}");
        }
        let timeline_id = self.engine.get_log().get_manifest().timelines.get_current_id();
        if let Some(conflict) = status.find_timeline_conflict(timeline_id) {
            fail!(Refused, "it {conflict}");
        }
        if get_epoch_counter(status.promised_epoch) > get_epoch_counter(epoch) {
            fail!(
                Superseded,
                "it follows a node of epoch {}, which replaces epoch {epoch}",
                status.promised_epoch
            );
        }
        Ok(())
    }

    fn check_address(&self, address: &str, status: &ReplicaStatus) -> Result<()> {
        let SetState { membership, mirrors, .. } = &*self.state.lock();
        let is_duplicate = match membership.has_elections {
            true => membership.contains_id(status.id) && membership.find_id(address) != Some(status.id),
            false => {
                mirrors.iter().any(|(other_address, other)| other_address != address && other.id == status.id)
            }
        };
        if is_duplicate {
            fail!(Refused, "it has another member's directory, or a copy of it; start it on an empty one");
        }
        Ok(())
    }

    fn check_history(&self, status: &ReplicaStatus) -> Result<()> {
        // This leader's election has ended the tail of any directory that followed the same group, also of
        // one that was still catching up. The follower checks that in `check_discarded_tail`.
        let membership = self.state.lock().membership.clone();
        let has_common_member = status.membership.has_elections
            && status.membership.members.iter().any(|member| membership.contains_id(member.id));
        if membership.has_elections && (membership.contains_id(status.id) || has_common_member) {
            return Ok(());
        }
        let is_member = self.state.lock().mirrors.values().any(|mirror| mirror.id == status.id);
        match History::from_log(self.engine.get_log()).find_mirror_conflict(status, is_member) {
            Some(conflict) => fail!(Refused, "it {conflict}"),
            None => Ok(()),
        }
    }

    /// The mirror at `lost_address` has lost data, and so perhaps a promise to a successor, which has the promise of
    /// every member. Returns whether one of the others is a witness that there is no successor.
    async fn ask_other_members(&self, lost_address: &str, epoch: u64) -> Result<Witness> {
        let others: Vec<(String, Expectation, Witness)> = {
            let state = self.state.lock();
            let describe_member = |(address, mirror): (&String, &MirrorState)| {
                let witness = if state.is_counting(mirror) {
                    Witness::Counting
                } else if state.is_known_to_all(mirror) {
                    Witness::CatchingUp
                } else {
                    Witness::Absent
                };
                (address.clone(), Expectation::new(mirror, epoch), witness)
            };
            state
                .list_members()
                .filter(|(address, _)| *address != lost_address)
                .map(describe_member)
                .collect()
        };
        let mut best_witness = Witness::Absent;
        for (address, expectation, witness) in others {
            let status = match self.inspect_copy(&self.connect(&address)?).await {
                Ok(status) => status,
                Err(error) => {
                    fail!(
                        Unreachable,
                        "it has lost data, and counts again only after {address} answers: {error}"
                    )
                }
            };
            self.check_promise(&status, epoch)?;
            if expectation.has_kept_promises(&status) {
                best_witness = best_witness.max(witness);
            }
        }
        Ok(best_witness)
    }
}
