//! The coordinator's answer when the network has duplicated one of its requests.

use xalog_client::operation::put;
use xalog_coordinator::{Branch, Coordinator, CoordinatorOptions};
use xalog_proto::{Completion, ExecuteRequest};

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
    let (mut transaction, operations) = (coordinator.begin(), vec![put("slot", "taken")]);
    transaction.execute(0, Vec::new()).await.unwrap();
    let point = client.get_store_info(Default::default()).await.unwrap().point.unwrap();
    // The first token of this incarnation.
    let branch_token = [point.incarnation, 1].map(u64::to_be_bytes).concat();
    let request = create_execute("copy", operations.clone(), Completion::Commit);
    client
        .execute(ExecuteRequest { xid: Some(transaction.get_xid()), branch_token, ..request })
        .await
        .unwrap();

    transaction.commit_one_phase(Branch { node_index: 0, operations }).await.unwrap();
}
