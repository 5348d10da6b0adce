//! The coordinator's answer when the network has duplicated one of its requests.

use xalog_client::operation::put;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions};

use crate::support::*;

#[tokio::test]
async fn one_phase_commit_succeeds_when_a_copy_of_its_request_has_committed() {
    let (node, directory) = (TestNode::start(), create_directory());
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let options = CoordinatorOptions {
        request_timeout: LONG_TIMEOUT,
        delivery_timeout: LONG_TIMEOUT,
        ..Default::default()
    };
    let coordinator =
        Coordinator::open(directory.path(), &[node.process.get_endpoint()], options).await.unwrap();
    let (transaction, operations) = (coordinator.begin(), vec![put("slot", "taken")]);
    let mut copy = xalog_client::Branch::new(&client, transaction.get_xid());
    copy.execute_and_commit(operations.clone()).await.unwrap();

    transaction.commit_one_phase(Branch { node_index: 0, operations }).await.unwrap();
}
