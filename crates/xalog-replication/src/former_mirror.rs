//! Tells a dropped mirror that it is no longer a member. Until it knows, it looks like a complete
//! copy to `promote`, to an empty directory and to an old disk of the node.

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use xalog_engine::Engine;

use crate::{
    error::{MirrorError, Result, fail},
    history::History,
    node::MirroredNode,
    protocol::{Link, ReplicaStatus, Request},
    replica::Replica,
    state::{FormerMember, Member, Membership},
    tuning::{FORMER_MEMBER_TIMEOUT, REMOVAL_RETRY_DELAY},
};

/// Keeps trying for as long as `engine` runs. `membership` does not list `former`.
pub fn spawn_removal_notifier(
    node: &MirroredNode,
    engine: &Engine,
    former: FormerMember,
    membership: Membership,
) {
    let Ok(link) = node.connect(&former.member.address, engine.get_log().get_incarnation()) else { return };
    let task_engine = engine.clone();
    node.spawn_task(engine, async move {
        let mut last_message = None;
        while let Err(error) = notify_removal(&link, &task_engine, &former, &membership).await {
            let message = Some(error.to_string());
            if !matches!(error, MirrorError::Unreachable(_)) && message != last_message {
                tracing::warn!(address = former.member.address, %error, "cannot tell a mirror that it was dropped");
                last_message = message;
            }
            sleep(REMOVAL_RETRY_DELAY).await;
        }
    });
}

async fn notify_removal(
    link: &Link,
    engine: &Engine,
    FormerMember { member, removal_version }: &FormerMember,
    membership: &Membership,
) -> Result<()> {
    let status = link.call_for_status(Request::GetStatus).await?;
    if status.id != member.id || status.membership.version >= *removal_version {
        return Ok(());
    }
    // A promise would replace the membership of the other history, which the operator may want to keep.
    let manifest = engine.get_log().get_manifest();
    if status.tip.is_some_and(|tip| manifest.incarnations.iter().all(|own| own.id != tip.incarnation)) {
        tracing::error!(
            address = member.address,
            "a dropped mirror follows another node; see \"Two histories of one store\" in docs/runbook.md"
        );
        return Ok(());
    }
    let (store_id, membership) = (engine.get_store_id(), membership.clone());
    let (base_version, previous_epoch) = (membership.version, status.promised_epoch);
    link.call(Request::Promise { store_id, base_version, membership, required_tip: None, previous_epoch })
        .await
        .map(drop)
}

/// Precedes a start without mirrors, of the intact `replica`. Fails if the directory at a former mirror's address has a
/// later version than this disk's `membership`, and continues its log. That history identifies the store. The
/// directory's ID does not matter, because the operator may have emptied it before adding it again.
pub async fn check_former_members(
    node: &MirroredNode,
    membership: &Membership,
    replica: &Replica,
) -> Result<()> {
    let Some(own_tip) = replica.get_tip() else { return Ok(()) };
    let continues_log = |ReplicaStatus { incarnations, reached_tip, .. }: &ReplicaStatus| {
        // A damaged manifest lists no incarnation.
        reached_tip.is_some_and(|tip| tip.incarnation == own_tip.incarnation && tip >= own_tip)
            || History::from_tip(incarnations, *reached_tip).is_some_and(|later| later.contains_tip(own_tip))
    };
    let check_member = async |FormerMember { member: Member { address, .. }, .. }: &FormerMember| {
        let (link, salt) = (node.connect(address, 0)?, replica.get_identity().map(|identity| identity.salt));
        let reply = timeout(FORMER_MEMBER_TIMEOUT, link.call_for_status(Request::InspectCopy { salt })).await;
        if let Ok(Ok(status)) = reply
            && status.membership.version > membership.version
            && continues_log(&status)
        {
            fail!(
                Incomplete,
                "{:?} is older than the store's mirror {address}; pass --mirror {address} to catch up from it, or \
                 stop that mirror to give up the later records",
                node.data_directory
            );
        }
        Ok(())
    };
    join_all(membership.former_members.iter().map(check_member)).await.into_iter().collect()
}
