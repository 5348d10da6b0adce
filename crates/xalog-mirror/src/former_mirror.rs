//! Tells a dropped mirror that it is no longer a member. Until it knows, it looks like a complete
//! copy to `promote`, to an empty directory and to an old disk of the node.

use tokio::time::sleep;
use xalog_engine::Engine;

use crate::{
    error::{MirrorError, Result},
    node::MirroredNode,
    protocol::{Link, Request},
    state::{Member, Membership},
    tuning::REMOVAL_RETRY_DELAY,
};

/// Keeps trying for as long as `engine` runs. `membership` does not list `member`.
pub fn spawn_removal_notifier(node: &MirroredNode, engine: &Engine, member: Member, membership: Membership) {
    let Ok(link) = node.connect(&member.address, engine.get_log().get_incarnation()) else { return };
    let task_engine = engine.clone();
    node.spawn_task(engine, async move {
        while let Err(MirrorError::Unreachable(_)) =
            notify_removal(&link, &task_engine, &member, &membership).await
        {
            sleep(REMOVAL_RETRY_DELAY).await;
        }
    });
}

async fn notify_removal(
    link: &Link,
    engine: &Engine,
    member: &Member,
    membership: &Membership,
) -> Result<()> {
    let status = link.call_for_status(Request::GetStatus).await?;
    if status.id != member.id || status.membership.version >= membership.version {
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
    let request =
        Request::Promise { store_id, base_version: membership.version, membership, required_tip: None };
    link.call(request).await.map(drop)
}
