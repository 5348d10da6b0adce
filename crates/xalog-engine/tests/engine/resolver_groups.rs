//! Resolvers of one group share their listings.

use std::time::Duration;

use tokio::time::sleep;
use xalog_engine::EngineOptions;
use xalog_proto::{BranchFilter, Completion, RecoverRequest};

use crate::support::*;

/// Returns `None` if the listing is skipped.
async fn count_listed_branches(node: &TestNode, resolver_group: u64) -> Option<usize> {
    let filter = BranchFilter { format_id: 1, min_age_ms: 2000, resolver_group, ..Default::default() };
    let (mut request, mut branch_count) = (RecoverRequest { filter: Some(filter), ..Default::default() }, 0);
    loop {
        let page = node.send_recover(request.clone()).await;
        branch_count += page.branches.len();
        request.page_token = page.next_page_token;
        if request.page_token.is_empty() {
            return (!page.is_skipped).then_some(branch_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn polls_of_500_resolvers_cause_few_listings_and_delay_no_other_group() {
    for (branch_count, expected_listing_count) in [(0, 40), (5000, 6)] {
        let node = TestNode::create(EngineOptions::default());
        for name in (0..branch_count).map(|index| index.to_string()) {
            node.start(&name, vec![put(&name, "value")], Completion::Prepare).await.unwrap();
        }
        sleep(Duration::from_secs(2)).await;
        let mut listings = Vec::new();
        for _ in 0..10 * 500 {
            listings.extend(count_listed_branches(&node, 1).await);
            sleep(Duration::from_millis(2)).await;
        }
        assert_eq!(listings, vec![branch_count; expected_listing_count]);
        for (resolver_group, expected) in
            [(3, Some(branch_count)), (3, None), (0, Some(branch_count)), (0, Some(branch_count))]
        {
            assert_eq!(count_listed_branches(&node, resolver_group).await, expected);
        }
    }
}
