//! A replaced node finds one of its mirrors rolled back to an image from its own epoch.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use rand::Rng;
use tokio::time::{Instant, sleep, timeout};
use xalog_engine::{Engine, EngineOptions};
use xalog_platform::simulated_disk::SimulatedDisk;
use xalog_replication::{
    MirroredNode,
    protocol::{Link, Request},
};

use super::{FAULT_DURATION, LIVENESS_TIMEOUT, NodeProcess, Round};
use crate::DATA_DIRECTORY;

const INDEX_DIRECTORY: &str = "/data/index";
/// Longer than the delay of an idle log's marker.
const MARKER_DELAY: Duration = Duration::from_secs(1);

impl Round<'_> {
    /// Runs for each tick, so an image may be from any step of a handshake, a copy or an append.
    pub(super) fn take_mirror_images(&self) {
        let deployment = &mut **self.deployment.borrow_mut();
        for machine in deployment.mirrors.iter().filter(|_| self.takes_images.get()) {
            if deployment.random.random_bool(0.1) {
                let image = machine.disk.fork(deployment.random.random());
                self.mirror_images.borrow_mut().insert(machine.address.clone(), image);
            }
        }
    }

    /// Makes every mirror confirm a batch that its image lacks. A later image would look like the current disk.
    pub(super) async fn outdate_mirror_images(&self, node: &NodeProcess, engine: &Engine) -> Result<()> {
        self.takes_images.set(false);
        let confirm_batch = async {
            loop {
                engine.get_log().wait_until_durable(engine.request_batch()).await?;
                self.wait_for_redundancy(node, engine).await;
                sleep(MARKER_DELAY).await;
                // A marker in the last block of a segment looks like any other end of one, and proves nothing.
                if engine.get_log().get_tip().next_batch.offset > 0 {
                    return Ok(());
                }
            }
        };
        timeout(LIVENESS_TIMEOUT, confirm_batch).await.context("the mirrors do not confirm a batch")?
    }

    /// Rolls back the mirror at `address`, which the successor then cannot reach. Returns its index.
    pub(super) fn roll_back_mirror(&self, address: &String, successor_name: &str) -> Option<usize> {
        let image = self.mirror_images.borrow_mut().remove(address)?;
        let deployment = &mut **self.deployment.borrow_mut();
        let index = deployment.mirrors.iter().position(|machine| machine.address == *address)?;
        // The operator would refill the mirror, from which the replaced node could then take the store back.
        self.current_node.take();
        self.fault_end_time.set(Instant::now() + FAULT_DURATION);
        self.network.0.lock().cut_links.insert((successor_name.into(), address.clone()));
        deployment.crash_disk(&image);
        let disk = deployment.mirrors[index].disk.clone();
        // `index/` may be on a volume of its own.
        if deployment.random.random() && !image.list_files(INDEX_DIRECTORY).is_empty() {
            disk.list_files(INDEX_DIRECTORY)
                .iter()
                .for_each(|path| image.write_file(path, &disk.read_file(path)));
        }
        deployment.empty_mirror(index);
        (deployment.mirrors[index].disk, deployment.has_latent_damage) = (image, true);
        // The rollback is a loss of its own, after which no mirror need have every record.
        deployment.has_discarded_copy = false;
        deployment.record_event("a replaced node finds an old mirror");
        Some(index)
    }

    /// Starts a copy of the replaced node, and drops each mirror that it permits to drop without a decision.
    pub(super) async fn restart_replaced_node(
        &self,
        old_disk: &SimulatedDisk,
        options: EngineOptions,
    ) -> Result<()> {
        let disk = old_disk.fork(self.choose_seed());
        disk.crash_process();
        let host = self.deployment.borrow_mut().start_host("restarted", &disk);
        let transport = self.network.create_transport(&host);
        let node =
            MirroredNode::new(host.environment, transport, Path::new(DATA_DIRECTORY), Vec::new(), None);
        let drop_mirrors = async {
            for _ in 0..10 {
                sleep(Duration::from_millis(200)).await;
                for mirror in node.list_mirrors() {
                    let request =
                        Request::DropMirror { address: mirror.address, accepts_split_brain_risk: false };
                    let _ = Link::new(node.create_peer(), 0).call_for_mirrors(request).await;
                }
            }
        };
        tokio::select! {
            biased;
            Ok(_) = node.open_engine(options, Arc::default()) => bail!("a replaced node serves after a restart"),
            () = drop_mirrors => {}
        }
        disk.crash_process();
        self.deployment.borrow_mut().record_event("a replaced node restarts beside an old mirror");
        Ok(())
    }
}
