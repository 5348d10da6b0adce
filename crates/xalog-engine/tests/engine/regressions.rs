//! Minimal cases of faults that the simulation found.

use xalog_proto::*;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_release_sees_every_qualifier_of_its_first_transaction() {
    let node = TestNode::create(get_small_options());
    for (name, end_id, branch_qualifier) in
        [("aa", "ab", vec![0]), ("ba", "bb", vec![]), ("ca", "cb", vec![0xff])]
    {
        let xid = Some(Xid { branch_qualifier, ..to_xid(name).unwrap() });
        let request = ExecuteRequest { xid, completion: Completion::Prepare.into(), ..Default::default() };
        node.execute(request).await.unwrap();
        assert_eq!(get_code(node.release(name, end_id).await), ErrorCode::InvalidState);
    }
}
