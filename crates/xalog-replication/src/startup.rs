//! Before a mirrored node opens its engine: it hears from every mirror, obtains their promises, and adopts
//! the most recent copy of the log.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xalog_engine::{RecoveryProgress, StoreError};
use xalog_log::{Incarnation, LogError, LogTip, StoreId};

use crate::{
    adoption::{adopt_latest_log, save_intact_tail},
    error::{MirrorError, Result, fail},
    former_mirror::check_former_members,
    history::check_histories,
    node::MirroredNode,
    operator::check_cut_resolved,
    protocol::{Link, ReplicaStatus, Request},
    replica::Replica,
    split_brain::{NO_WITNESS_REASON, PromiseSurvey},
    state::{Member, Membership, ReplicaState, Role},
    tuning::{
        FIRST_STARTUP_WARNING_DELAY, HEARTBEAT_TIMEOUT, STARTUP_RETRY_DELAY, STARTUP_WARNING_INTERVAL,
        extend_timeout,
    },
};

/// The mirrors' statuses by address.
pub type Statuses = BTreeMap<String, ReplicaStatus>;

pub fn find_salt(statuses: &Statuses) -> Option<u64> {
    statuses.values().find_map(|status| status.salt)
}

/// The result of a startup. The node's directory has every acknowledged record.
pub struct Agreement {
    pub epoch: u64,
    pub state: ReplicaState,
    pub statuses: Statuses,
}

/// A mirror without which the startup cannot go on.
pub struct AwaitedMirror {
    pub address: String,
    pub reason: String,
    /// Dropping it cannot leave two nodes that serve the store.
    pub is_drop_safe: bool,
}

/// `PROMISED_MEMBERS`: the node that a mirror has promised started with that mirror's membership. A later version from
/// an earlier epoch has reached none of its members, so that node may use the mirrors that the version has dropped.
fn add_promised_members(base: &mut Membership, status: &ReplicaStatus) {
    if status.promised_epoch > base.version.0 && !base.members.is_empty() && !status.membership.has_elections
    {
        for member in &status.membership.members {
            if !base.contains_id(member.id) && !base.contains_address(&member.address) {
                base.members.push(member.clone());
            }
        }
        base.members.sort_by(|left, right| left.address.cmp(&right.address));
    }
}

pub struct Startup<'a> {
    pub node: &'a MirroredNode,
    pub replica: Arc<Replica>,
    pub state: ReplicaState,
    pub progress: &'a RecoveryProgress,
    /// Of the calls to mirrors, in all attempts.
    pub timeout_count: AtomicU32,
}

impl Startup<'_> {
    /// Retries while a mirror is unreachable or incomplete. The operator may drop it meanwhile.
    pub async fn reach_agreement(mut self) -> Result<Agreement> {
        check_cut_resolved(&self.replica)?;
        let mut next_warning_time = Instant::now() + FIRST_STARTUP_WARNING_DELAY;
        loop {
            match self.attempt_startup().await {
                Err(MirrorError::Unreachable(reason) | MirrorError::Superseded(reason)) => {
                    // The operator needs the node's address to drop a mirror that it waits for.
                    self.progress.report_locked();
                    if Instant::now() >= next_warning_time {
                        tracing::warn!(
                            reason,
                            "waiting for a mirror or peer; if it was promoted, stop this node; otherwise see \
                             \"A mirror is down\" in docs/replication.md"
                        );
                        next_warning_time = Instant::now() + STARTUP_WARNING_INTERVAL;
                    }
                    sleep(STARTUP_RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// A drop that the state file records yields to a flag. On an old disk it also yields to a new
    /// mirror at the same address.
    fn is_dropped(&self, address: &String, base: &Membership, replaces_node: bool) -> bool {
        // Such a drop needed no --accept-split-brain-risk, because the directory looked like the latest node's.
        let is_drop_outdated = self.state.role == Role::Node
            && self.replica.get_log().is_some()
            && !self.state.list_remaining_addresses().is_empty()
            && replaces_node;
        let is_recorded = self.state.dropped_addresses.contains(address)
            && !is_drop_outdated
            && !self.node.configured_addresses.contains(address)
            && self.state.membership.find_id(address).is_none_or(|id| base.find_id(address) == Some(id));
        // A successor may have started, or added this mirror, since the operator dropped it from this process.
        let needs_decision =
            replaces_node && base.contains_address(address) && !self.node.accepts_split_brain_risk();
        is_recorded || (self.node.get_dropped_addresses().contains(address) && !needs_decision)
    }

    /// A mirror whose disk has stalled must become one that the operator can drop.
    async fn call_mirror(&self, link: &Link, request: Request) -> Result<ReplicaStatus> {
        let call_timeout = extend_timeout(HEARTBEAT_TIMEOUT, self.timeout_count.load(Ordering::Relaxed));
        let dropped_addresses = self.node.get_dropped_addresses();
        let wait_for_drop = async {
            sleep(HEARTBEAT_TIMEOUT).await;
            while self.node.get_dropped_addresses() == dropped_addresses {
                sleep(STARTUP_RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = link.call_for_status(request) => return result,
            () = sleep(call_timeout) => {
                self.timeout_count.fetch_add(1, Ordering::Relaxed);
            }
            () = wait_for_drop => {}
        }
        fail!(Unreachable, "it did not answer within {HEARTBEAT_TIMEOUT:?}")
    }

    /// Asks the configured mirrors, and the members of the latest membership that anyone has. The last result has the
    /// replies of the mirrors that it does not list, configured or not.
    async fn collect_statuses(&self) -> Result<(Membership, Statuses, Statuses)> {
        let mut replies: BTreeMap<String, Result<ReplicaStatus>> = BTreeMap::new();
        loop {
            let mut base = self.state.membership.clone();
            let answers: Vec<_> =
                replies.iter().filter_map(|(address, reply)| Some((address, reply.as_ref().ok()?))).collect();
            for (address, status) in &answers {
                self.check_store_id(address, status)?;
                if status.membership.version > base.version {
                    base = status.membership.clone();
                }
            }
            if base.has_elections {
                return Err(self.yield_to_group().await);
            }
            answers.iter().for_each(|(_, status)| add_promised_members(&mut base, status));
            // A member that has answered at a configured address has moved there.
            let configured = &self.node.configured_addresses;
            let has_moved = |member: &&Member| {
                answers.iter().any(|(address, status)| status.id == member.id && configured.contains(address))
            };
            let members =
                base.members.iter().filter(|member| !has_moved(member)).map(|member| &member.address);
            let replaces_node = self.replaces_node(&base, answers.iter().map(|(_, status)| *status));
            let mut required: Vec<&String> = configured
                .iter()
                .chain(members)
                .filter(|address| !self.is_dropped(address, &base, replaces_node))
                .collect();
            required.sort_unstable();
            required.dedup();
            let unasked: Vec<&String> =
                required.iter().copied().filter(|address| !replies.contains_key(*address)).collect();
            if unasked.is_empty() {
                let removed_statuses = answers
                    .iter()
                    .filter(|(_, status)| !base.contains_id(status.id))
                    .map(|(address, status)| ((*address).clone(), (*status).clone()))
                    .collect();
                let mut statuses = Statuses::new();
                for (address, status) in answers.into_iter().filter(|(address, _)| required.contains(address))
                {
                    if let Some((other, _)) = statuses.iter().find(|(_, other)| other.id == status.id) {
                        fail!(
                            Refused,
                            "{other} and {address} are the same mirror, or copies of one directory"
                        );
                    }
                    statuses.insert(address.clone(), status.clone());
                }
                let failures = required.iter().filter_map(|address| {
                    Some(((*address).clone(), replies[*address].clone().err()?.to_string()))
                });
                self.await_mirrors(&base, &statuses, failures.collect())?;
                return Ok((base, statuses, removed_statuses));
            }
            let links =
                unasked.iter().map(|address| self.node.connect(address, 0)).collect::<Result<Vec<_>>>()?;
            let salt = self.replica.get_identity().map(|identity| identity.salt);
            let results =
                join_all(links.iter().map(|link| self.call_mirror(link, Request::InspectCopy { salt })))
                    .await;
            let new_replies: Vec<_> = unasked.into_iter().cloned().zip(results).collect();
            replies.extend(new_replies);
        }
    }

    /// This directory is from before its store became a group, so it can only follow.
    async fn yield_to_group(&self) -> MirrorError {
        let state = ReplicaState { role: Role::Mirror, is_admitted: false, ..self.state.clone() };
        if self.node.own_address.get().is_some()
            && let Err(error) = self.node.write_state(state).await
        {
            return error;
        }
        MirrorError::Refused("the store has become a group; pass --peer instead of --mirror".into())
    }

    /// Fails with the first of `reasons`, which are by address, and shows them all to the operator.
    fn await_mirrors(
        &self,
        base: &Membership,
        statuses: &Statuses,
        reasons: Vec<(String, String)>,
    ) -> Result<()> {
        let Some((address, reason)) = reasons.first().cloned() else { return Ok(()) };
        let survey = self.survey_promises(base, statuses);
        let describe_mirror = |(address, reason): (String, String)| {
            // A node that replaces another leaves each mirror whose promise it lacks to that node.
            let is_drop_safe =
                survey.as_ref().is_some_and(|survey| survey.has_witness || !base.contains_address(&address));
            AwaitedMirror { address, reason, is_drop_safe }
        };
        self.node.set_awaited_mirrors(reasons.into_iter().map(describe_mirror).collect());
        fail!(Unreachable, "mirror {address}: {reason}")
    }

    /// Whether this directory is visibly not the one that the store's latest node has used.
    fn replaces_node<'s>(
        &self,
        base: &Membership,
        mut statuses: impl Iterator<Item = &'s ReplicaStatus>,
    ) -> bool {
        // The writer sends a batch only after it has synced the one before. So a mirror is at most one
        // batch ahead of the disk of the latest node, and never an epoch.
        let own_tip = self.replica.get_tip();
        let is_later_tip = |tip: LogTip| {
            own_tip.is_none_or(|own| {
                tip > own && (tip.incarnation != own.incarnation || tip.last_batch > own.next_batch)
            })
        };
        // A successor serves once one mirror has its first batch, so the others may have only its promise.
        let has_foreign_promise = |status: &ReplicaStatus| {
            base.contains_id(status.id)
                && status.promised_epoch > own_tip.map_or(0, |own| own.incarnation)
                && !self.state.own_epochs.contains(&status.promised_epoch)
        };
        let is_old = statuses
            .any(|status| status.reached_tip.is_some_and(is_later_tip) || has_foreign_promise(status));
        // A node stores each membership before it sends it.
        let has_old_membership = base.version > self.state.membership.version;
        is_old || has_old_membership || self.state.role != Role::Node || self.replica.get_log().is_none()
    }

    /// Returns `None` if this node replaces another.
    fn survey_promises(&self, base: &Membership, statuses: &Statuses) -> Option<PromiseSurvey> {
        let (log, own_tip) =
            self.replica.get_log().filter(|_| !self.replaces_node(base, statuses.values()))?;
        Some(PromiseSurvey::new((&log, own_tip), &self.state.new_member_ids, base, statuses))
    }

    /// The store is never taken from a mirror's reply: a wrong address would take over another store.
    fn get_store_id(&self) -> Option<StoreId> {
        self.node.expected_store_id.or_else(|| self.replica.get_store_id())
    }

    fn check_store_id(&self, address: &str, status: &ReplicaStatus) -> Result<()> {
        match (self.get_store_id(), status.store_id) {
            (Some(expected), Some(found)) if expected != found => fail!(
                Refused,
                "mirror {address} belongs to store {found}, not to store {expected}; check the address, or, to \
                 recover that store, start from an empty directory with its --store-id, without `xalog init`"
            ),
            (None, Some(found)) => fail!(
                Refused,
                "{:?} holds no store, and --store-id does not name one; mirror {address} belongs to store \
                 {found}, and a start with that --store-id replaces the node of that store",
                self.replica.files.data_directory
            ),
            _ => {
                let timeline_id =
                    self.replica.get_manifest().map(|manifest| manifest.timelines.get_current_id());
                match timeline_id.and_then(|timeline_id| status.find_timeline_conflict(timeline_id)) {
                    Some(conflict) => fail!(Incomplete, "{address} {conflict}"),
                    None => Ok(()),
                }
            }
        }
    }

    /// Checks that the copies at hand include one that has every acknowledged record.
    fn check_completeness(&self, base: &Membership, statuses: &Statuses) -> Result<()> {
        let directory = &self.replica.files.data_directory;
        let has_own_copy = self.replica.get_log().is_some() && self.state.role != Role::Restored;
        if base.members.is_empty()
            && base.version > self.state.membership.version
            && self.state.role != Role::Restored
        {
            fail!(
                Incomplete,
                "the store went on without mirrors, so neither they nor {directory:?} have its latest records"
            );
        }
        let is_member = |address: &str, status: &ReplicaStatus| {
            base.contains_id(status.id) || base.contains_address(address)
        };
        if !has_own_copy
            && !statuses.iter().any(|(address, status)| is_member(address, status) && status.is_admitted)
        {
            match self.replica.get_damage() {
                Some(error) => return Err(error.into()),
                None if self.replica.is_empty() && statuses.is_empty() => {
                    return Err(LogError::NoStore(directory.clone()).into());
                }
                None if self.replica.is_empty() => {
                    fail!(
                        Incomplete,
                        "{directory:?} holds no store, and no mirror has a complete copy of one"
                    )
                }
                None => fail!(
                    Incomplete,
                    "{directory:?} is a restored backup, which lacks later commits; pass --mirror to catch up \
                     from a complete mirror, or run `xalog accept-data-loss`"
                ),
            }
        }
        check_histories(&self.replica, &self.state.membership, base, statuses)?;
        if self.replaces_node(base, statuses.values()) {
            // An epoch writes its first batch after every member has promised it.
            let tips = statuses.values().map(|status| status.reached_tip).chain([self.replica.get_tip()]);
            let last_epoch = tips.max().flatten().map_or(0, |tip| tip.incarnation);
            let is_complete =
                |status: &ReplicaStatus| status.is_admitted && status.promised_epoch >= last_epoch;
            let incomplete = statuses.iter().filter(|(address, status)| {
                is_member(address, status) && !is_complete(status) && !self.was_this_copy(base, address)
            });
            let reason =
                "its copy is incomplete, and records that only it and the lost node had would be missing";
            let reasons = incomplete.map(|(address, _)| (address.clone(), reason.into()));
            self.await_mirrors(base, statuses, reasons.collect())?;
        }
        Ok(())
    }

    fn was_this_copy(&self, base: &Membership, address: &str) -> bool {
        base.find_id(address) == Some(self.state.id)
    }

    /// Nothing on the node's disk shows that it is current. Only the members do, by having no later batch, and one
    /// that has lost its copy shows nothing. The operator then decides, as for a member that does not answer.
    fn check_lost_members(&self, base: &Membership, statuses: &Statuses) -> Result<()> {
        let is_lost = |Member { address, id }: &&Member| {
            let has_evidence = |status: &ReplicaStatus| {
                // A copy is discarded only while the other members have its records. A new member needs its ID
                // too, because it may have been admitted after this disk's time.
                let may_lack_copy = status.is_discarded || self.state.new_member_ids.contains(id);
                status.id == *id && (status.reached_tip.is_some() || may_lack_copy)
            };
            statuses.contains_key(address)
                && !statuses.values().any(has_evidence)
                && !self.state.dropped_addresses.contains(address)
                && !self.was_this_copy(base, address)
        };
        let reason = "it has lost its copy, and records that only it had would be missing if this node's disk is old; \
                      if the disk was not rolled back, run `xalog drop-mirror` and then `xalog add-mirror` with its address";
        let reasons =
            base.members.iter().filter(is_lost).map(|member| (member.address.clone(), reason.into()));
        self.await_mirrors(base, statuses, reasons.collect())
    }

    /// `REMOVED_MIRROR_CHECK`: a mirror leaves the membership only after another has all that it confirmed. So if it has
    /// later records than every remaining copy, those were rolled back. Its log is no substitute, because it ends at the
    /// drop.
    fn check_removed_mirrors(
        &self,
        base: &Membership,
        statuses: &Statuses,
        removed_statuses: &Statuses,
    ) -> Result<()> {
        // A mirror that was being added may have the batch whose sync a power loss has interrupted on this disk.
        if !self.replaces_node(base, statuses.values().chain(removed_statuses.values())) {
            return Ok(());
        }
        let members = statuses.values().filter(|status| base.contains_id(status.id));
        let tips = members.map(|status| status.reached_tip).chain([self.replica.get_tip()]);
        let latest_tip = tips.max().flatten();
        let has_later_record =
            |tip: LogTip| latest_tip.is_none_or(|latest| tip > latest && tip.sequence > latest.sequence);
        let reason = "it was dropped, but has records that this directory and the remaining mirrors lack, so their \
                      disks may be old; start the latest node's directory instead, or keep the records up to the \
                      drop with `xalog accept-data-loss` on that mirror's directory, or give up those too with \
                      `xalog drop-mirror --accept-split-brain-risk`";
        let reasons = removed_statuses
            .iter()
            .filter(|(_, status)| status.reached_tip.is_some_and(has_later_record))
            .map(|(address, _)| (address.clone(), reason.into()));
        self.await_mirrors(base, statuses, reasons.collect())
    }

    /// Whether a successor of this node could go on serving, although the mirrors of `statuses` promise.
    fn lacks_witness(&self, base: &Membership, statuses: &Statuses) -> bool {
        // A stopped node loses its last mirror only with the risk accepted.
        let is_risk_accepted =
            self.node.accepts_split_brain_risk() || self.state.list_remaining_addresses().is_empty();
        !is_risk_accepted
            && self.survey_promises(base, statuses).is_some_and(|survey| !survey.can_supersede_successor())
    }

    /// A dropped member stays listed while the others lag, and may be the only one that has the confirmed batches.
    /// If it is the missing witness, this adds it to `statuses`, so that it promises too, and returns its address.
    async fn add_dropping_witness(&self, base: &Membership, statuses: &mut Statuses) -> Option<String> {
        // `REMAINING_MEMBER`: this node does not use that witness, so a later successor must need another member's promise.
        if !statuses.values().any(|status| base.contains_id(status.id)) {
            return None;
        }
        let salt = self.replica.get_identity().map(|identity| identity.salt);
        for Member { address, id } in &base.members {
            if statuses.contains_key(address)
                || statuses.values().any(|status| status.id == *id)
                || !self.lacks_witness(base, statuses)
            {
                continue;
            }
            let link = self.node.connect(address, 0).ok()?;
            let Ok(status) = self.call_mirror(&link, Request::InspectCopy { salt }).await else { continue };
            if status.id == *id && status.is_admitted && status.membership.version <= base.version {
                statuses.insert(address.clone(), status);
                if self.survey_promises(base, statuses).is_some_and(|survey| survey.has_witness) {
                    return Some(address.clone());
                }
                statuses.remove(address);
            }
        }
        None
    }

    /// Waits for the operator if a successor of this node could go on serving.
    fn check_promises(&self, base: &Membership, statuses: &Statuses) -> Result<()> {
        if !self.lacks_witness(base, statuses) {
            return Ok(());
        }
        let reasons = base.members.iter().map(|member| (member.address.clone(), NO_WITNESS_REASON.into()));
        self.await_mirrors(base, statuses, reasons.collect())
    }

    async fn attempt_startup(&mut self) -> Result<Agreement> {
        let dropped_addresses = self.node.get_dropped_addresses();
        let (base, mut statuses, removed_statuses) = self.collect_statuses().await?;
        // Otherwise nothing could replace a damaged copy, which can still serve its other rows.
        if !statuses.is_empty() && statuses.values().all(|status| status.is_admitted) {
            self.replica.check_segment_lengths()?;
        }
        let dropping_address = self.add_dropping_witness(&base, &mut statuses).await;
        self.check_completeness(&base, &statuses)?;
        self.check_promises(&base, &statuses)?;
        self.check_lost_members(&base, &statuses)?;
        self.check_removed_mirrors(&base, &statuses, &removed_statuses)?;
        if statuses.is_empty() && base.members.is_empty() {
            check_former_members(self.node, &self.state.membership, &self.replica).await?;
        }
        let store_id = self.get_store_id().expect("a complete copy names its store");
        let own_floor = self.replica.get_manifest().map_or(0, |manifest| manifest.get_incarnation_floor());
        // The promise of a promoted mirror counts too: a lost disk may have a batch of that epoch.
        let promises = statuses.values().map(|status| status.promised_epoch);
        let floor = promises.chain([own_floor, base.version.0, self.state.promised_epoch]).max().unwrap_or(0);
        let environment = &self.replica.files.environment;
        let epoch = Incarnation::generate_id(floor, environment.scheduler.generate_random());
        // A new promise overwrites one to a successor, so an old disk stores its epoch only after it has caught up.
        let mut own_epochs = self.state.own_epochs.clone();
        own_epochs.retain(|own| statuses.values().any(|status| status.promised_epoch == *own));
        own_epochs.push(epoch);
        // A mirror may promise this epoch and then be dropped. It can follow only a higher counter afterwards.
        let mut state = ReplicaState { promised_epoch: epoch, ..self.state.clone() };
        if !base.members.is_empty() && !self.replaces_node(&base, statuses.values()) {
            state.own_epochs.clone_from(&own_epochs);
        }
        if state.membership.members.is_empty() {
            // No state file is created before the promises, so that a failed startup has no effect.
            self.state = state;
        } else {
            self.store_state(state).await?;
        }

        self.obtain_promises(store_id, epoch, &base, &mut statuses).await?;
        self.node.set_awaited_mirrors(Vec::new());
        if self.node.get_dropped_addresses() != dropped_addresses {
            fail!(Unreachable, "the operator has dropped a mirror during this attempt");
        }
        self.check_completeness(&base, &statuses)?;
        self.progress.report_locked();
        if self.replica.is_empty() {
            // Without this file, the fetched store would open as one that has no mirrors.
            self.node.write_state(ReplicaState { membership: base.clone(), ..self.state.clone() }).await?;
        }
        save_intact_tail(self.node, &self.replica, epoch, &mut statuses).await?;
        adopt_latest_log(self.node, &self.replica, &Link { epoch, ..self.replica.connect() }, &statuses)
            .await?;

        statuses.retain(|address, _| Some(address) != dropping_address.as_ref());
        let state = ReplicaState { own_epochs, ..self.plan_state(base, &statuses, epoch) };
        self.store_state(state.clone()).await?;
        Ok(Agreement { epoch, state, statuses })
    }

    /// Replaces `statuses` with the replies.
    async fn obtain_promises(
        &self,
        store_id: StoreId,
        epoch: u64,
        base: &Membership,
        statuses: &mut Statuses,
    ) -> Result<()> {
        let addresses: Vec<String> = statuses.keys().cloned().collect();
        for address in &addresses {
            let ReplicaStatus { id, promised_epoch: previous_epoch, .. } = statuses[address];
            // The membership changes only once this directory is complete. Otherwise a second attempt
            // would take a new, empty mirror for a member that has lost its records.
            let (base_version, membership) = (base.version, base.clone());
            let request =
                Request::Promise { store_id, base_version, membership, required_tip: None, previous_epoch };
            let reason = match self.call_mirror(&self.node.connect(address, epoch)?, request).await {
                Ok(promised) if promised.id == id => {
                    statuses.insert(address.clone(), promised);
                    continue;
                }
                Ok(_) => "it was replaced during the startup".into(),
                Err(error) => error.to_string(),
            };
            statuses.remove(address);
            return self.await_mirrors(base, statuses, vec![(address.clone(), reason)]);
        }
        // A mirror that lost its disk before the last one promised may follow the old node again.
        for address in addresses.iter().rev().skip(1) {
            let status = self.call_mirror(&self.node.connect(address, 0)?, Request::GetStatus).await;
            if !status.is_ok_and(|status| status.promised_epoch == epoch) {
                fail!(Unreachable, "mirror {address} did not confirm its promise");
            }
        }
        Ok(())
    }

    /// A full volume may lose a change of the epochs alone. The next start then at worst takes its disk for old.
    async fn store_state(&mut self, state: ReplicaState) -> Result<()> {
        if state == self.state {
            return Ok(());
        }
        let is_optional = state
            == ReplicaState {
                promised_epoch: state.promised_epoch,
                own_epochs: state.own_epochs.clone(),
                ..self.state.clone()
            };
        match self.node.write_state(state.clone()).await {
            Err(MirrorError::Store(StoreError::Log(error))) if is_optional && error.is_storage_full() => {}
            result => result?,
        }
        self.state = state;
        Ok(())
    }

    fn plan_state(&self, base: Membership, statuses: &Statuses, epoch: u64) -> ReplicaState {
        // A dropped member stays listed until another has all of its records. A new mirror has them once
        // it is admitted.
        let keeps_member = statuses.values().any(|status| base.contains_id(status.id));
        let is_leaving = |member: &&Member| {
            keeps_member
                && !statuses.contains_key(&member.address)
                && statuses.values().all(|status| status.id != member.id)
        };
        let mut members: Vec<Member> = base.members.iter().filter(is_leaving).cloned().collect();
        let dropped_addresses = members.iter().map(|member| member.address.clone()).collect();
        members.extend(
            statuses.iter().map(|(address, status)| Member { address: address.clone(), id: status.id }),
        );
        members.sort_by(|left, right| left.address.cmp(&right.address));
        let version = if members == base.members { base.version } else { (epoch, 0) };
        let mut membership =
            Membership { version, members, has_elections: false, former_members: Vec::new() };
        // Dropping every mirror of a stopped node also detaches a copy of its directory, which must
        // not take over the mirrors of the original.
        let is_detached = self.state.role == Role::Node
            && statuses.is_empty()
            && self.state.list_remaining_addresses().is_empty()
            && !base.members.is_empty();
        if !is_detached {
            membership.record_former_members(&base);
        }
        let mut new_member_ids = self.state.list_new_member_ids(&membership, &base);
        new_member_ids.retain(|id| !statuses.values().any(|status| status.id == *id && status.is_admitted));
        ReplicaState { role: Role::Node, membership, dropped_addresses, new_member_ids, ..self.state.clone() }
    }
}
