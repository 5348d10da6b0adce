//! The part of this member's log that is durable on a write quorum, which no failover can take back.
//!
//! A leader knows it from its log. Every other member learns it from the leader's heartbeats, and requests it sooner
//! while a subscription waits. Appends carry nothing, so a group without such a subscription pays nothing.

use std::{convert::Infallible, time::Duration};

use tokio::time::{Instant, sleep, timeout};
use xalog_engine::Engine;
use xalog_log::ConfirmedLog;
use xalog_proto::GroupAddresses;

use super::{Directory, GroupMember};
use crate::{
    control::{MemberKind, RecordId},
    error::{ReplicationError, Result},
    protocol::Link,
    tuning::{MEMBER_HEARTBEAT_TIMEOUT, TICK_INTERVAL},
};

/// No record has this sequence number. A request for it asks for the last record that any client may know of.
const PRESENT_SEQUENCE: u64 = 0;
const PRESENT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Confirmation {
    /// The last epoch of this member of which a write quorum has a batch. Before that, its adopted log is not final.
    own_epoch: u64,
    /// The highest one that a leader has reported, and the arrival of that leader's latest report.
    leader_record: Option<(RecordId, Instant)>,
}

impl GroupMember {
    pub(super) fn confirm_own_epoch(&self, epoch: u64) {
        self.confirmation.modify(|confirmation| confirmation.own_epoch = epoch);
    }

    pub(super) fn record_confirmation(&self, record: RecordId) {
        if record.epoch == self.get_report().promised_epoch {
            self.confirmation.modify(|Confirmation { leader_record, .. }| {
                *leader_record =
                    Some((leader_record.map_or(record, |(known, _)| known.max(record)), Instant::now()))
            });
        }
    }

    /// Takes no mutex of the log.
    pub(super) fn get_confirmed_record(&self) -> Option<RecordId> {
        let engine = self.get_leading_engine()?;
        Some(RecordId { epoch: engine.get_log().get_incarnation(), sequence: engine.get_durable_sequence() })
    }

    /// The engine of a leader whose log is final. It may have been deposed since.
    pub fn get_leading_engine(&self) -> Option<Engine> {
        let Directory::Leading(store) = self.directory.lock().clone() else { return None };
        (store.engine.get_log().get_incarnation() == self.confirmation.lock().own_epoch)
            .then(|| store.engine.clone())
    }

    /// `None` unless this member leads, or has a part of the log of a leader that it hears. Blocks during an append.
    pub fn get_confirmed_log(&self) -> Option<ConfirmedLog> {
        let Directory::Following(follower) = self.directory.lock().clone() else {
            return self.get_leading_engine()?.get_log().get_confirmed_log();
        };
        let (record, arrival_time) = self.confirmation.lock().leader_record?;
        let (directory, Some(tip)) = follower.replica.get_log()? else { return None };
        // A log that ends in another epoch may have a tail that the leader has discarded.
        (tip.incarnation == record.epoch && arrival_time.elapsed() < MEMBER_HEARTBEAT_TIMEOUT)
            .then(|| ConfirmedLog::new(directory, tip, record.sequence))
    }

    /// The members that may have records which this one lacks.
    pub fn list_group_addresses(&self) -> GroupAddresses {
        let stored = self.machine.lock().create_heartbeat().stored;
        let members = stored.membership.members.iter();
        let own_member = members.clone().find(|member| member.id == stored.id);
        let list_addresses = |is_learner: bool| {
            let members =
                members.clone().filter(|member| (member.kind() == MemberKind::Learner) == is_learner);
            members.map(|member| member.address.clone()).collect()
        };
        GroupAddresses {
            own_address: own_member.map(|member| member.address.clone()).unwrap_or_default(),
            voter_addresses: list_addresses(false),
            learner_addresses: list_addresses(true),
        }
    }

    /// Asks another member that leads for a confirmed record that no commit acknowledged before this call follows.
    /// From then on, [`Self::get_confirmed_log`] returns only logs of that record's epoch or a later one.
    pub async fn fetch_present_sequence(&self) -> Option<u64> {
        // A waiting subscription holds `confirmation_link` until the next commit.
        let peer = self.transport.connect_for_files(&self.get_report().leader?.address).ok()?;
        let link = Link::new(peer, 0);
        let request = timeout(PRESENT_REQUEST_TIMEOUT, link.wait_for_confirmation(PRESENT_SEQUENCE));
        let record = request.await.ok()?.ok()?;
        self.record_confirmation(record);
        let (known_record, _) = self.confirmation.lock().leader_record?;
        (known_record >= record).then_some(record.sequence)
    }

    /// Does not block, also during a stalled sync.
    pub fn get_history_bytes(&self) -> u64 {
        match self.directory.lock().clone() {
            Directory::Closed => 0,
            Directory::Following(follower) => follower.replica.get_history_bytes(),
            Directory::Leading(store) => store.engine.get_log().get_history_bytes(),
        }
    }

    /// Returns once the record `sequence` is known to be confirmed, or this member's role may have changed.
    pub async fn wait_for_confirmation(&self, sequence: u64) {
        let own_epoch = self.confirmation.lock().own_epoch;
        if let Some(engine) = self.get_leading_engine() {
            return drop(engine.get_log().watch_durable_sequence(sequence).await);
        }
        let is_reached = move |confirmation: &Confirmation| {
            confirmation.own_epoch != own_epoch
                || confirmation.leader_record.is_some_and(|(record, _)| record.sequence >= sequence)
        };
        tokio::select! {
            biased;
            () = self.confirmation.wait_until(is_reached) => {}
            never = self.request_confirmations(sequence) => match never {},
        }
    }

    /// A failure costs only time, because heartbeats carry the same record.
    async fn request_confirmations(&self, sequence: u64) -> Infallible {
        let mut link = self.confirmation_link.lock().await;
        loop {
            if let Some(leader) = self.get_report().leader
                && link.as_ref().is_none_or(|(address, _)| *address != leader.address)
            {
                // Not on the thread of the appends, which blocks during each sync.
                let peer = self.transport.connect_for_files(&leader.address);
                *link = peer.ok().map(|peer| (leader.address, Link::new(peer, 0)));
            }
            if let Some((_, link)) = &*link
                && let Ok(record) = link.wait_for_confirmation(sequence).await
            {
                self.record_confirmation(record);
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    pub(super) async fn answer_confirmation_request(&self, sequence: u64) -> Result<RecordId> {
        let create_error = || ReplicationError::Unreachable("it does not lead".into());
        let engine = self.get_leading_engine().ok_or_else(create_error)?;
        let log = engine.get_log();
        if sequence == PRESENT_SEQUENCE {
            // A follower may have confirmed any synced record to a client, and a lagging one can confirm the round.
            let synced_sequence = log.get_synced_sequence();
            // A deposed leader lacks its successor's commits, and no quorum confirms its round.
            let round = log.get_epoch_rounds().get_next_round();
            log.request_epoch_round(round);
            log.get_epoch_rounds().wait_for_confirmation(round).await?;
            log.watch_durable_sequence(synced_sequence).await?;
        } else {
            let _ = timeout(MEMBER_HEARTBEAT_TIMEOUT, log.watch_durable_sequence(sequence)).await;
        }
        self.get_confirmed_record().ok_or_else(create_error)
    }
}
