//! Promise 1: a branch that is in doubt throughout a `Recover` listing appears in it exactly once.
//! The same holds for a heuristic decision until it is forgotten.

use std::collections::{BTreeSet, HashMap};

use xalog_proto::{CommitRequest, RecoverRequest, Request, Response, RollbackRequest, Xid};

use super::{
    Report, ViolationKind,
    branches::{Branch, Branches},
};
use crate::history::{Exchange, History, NEVER, Time};

/// The pages from the first one up to some page.
#[derive(Clone)]
struct Listing<'h> {
    node: u32,
    started_at: Time,
    ended_at: Time,
    xids: Vec<&'h Xid>,
    heuristic_xids: Vec<&'h Xid>,
}

pub fn check_listings(history: &History, branches: &Branches, report: &mut Report) {
    let mut listings = collect_listings(history);
    listings.sort_by_key(|listing| listing.started_at);
    let mut prepared: Vec<&Branch> =
        branches.all.iter().filter(|branch| branch.prepared_at != NEVER).collect();
    prepared.sort_by_key(|branch| branch.prepared_at);

    // The node, the end of the in-doubt interval and the index of each branch prepared so far.
    let mut intervals: BTreeSet<(u32, Time, usize)> = BTreeSet::new();
    for listing in &listings {
        while let Some(branch) =
            prepared.get(intervals.len()).filter(|next| next.prepared_at < listing.started_at)
        {
            intervals.insert((branch.node, branch.get_in_doubt_end(), intervals.len()));
        }
        for (_, _, index) in intervals.range((listing.node, listing.ended_at, 0)..(listing.node + 1, 0, 0)) {
            let branch = prepared[*index];
            let count = listing.xids.iter().filter(|xid| **xid == branch.xid).count();
            report.add_count("in-doubt branches required in a listing", 1);
            if count != 1 {
                let events = [branch.prepared_at, listing.started_at, listing.ended_at];
                let message = format!("{branch} was in doubt throughout a listing that has it {count} times");
                report.add_violation(ViolationKind::WrongListing, events, message);
            }
        }
    }

    branches.all.iter().for_each(|branch| check_heuristic_decision(branch, &listings, report));

    let Some(audit_started_at) = history.audit_started_at else { return };
    let nodes: BTreeSet<u32> = history.exchanges.iter().map(|exchange| exchange.node).collect();
    for node in nodes {
        if !listings.iter().any(|listing| listing.node == node && listing.started_at > audit_started_at) {
            let message = format!("the audit has no listing of node {node}");
            report.add_violation(ViolationKind::IncompleteAudit, [audit_started_at], message);
        }
    }
}

fn check_heuristic_decision(branch: &Branch, listings: &[Listing], report: &mut Report) {
    let (mut decided_at, mut forget_requested_at, mut forgotten_at) = (NEVER, NEVER, NEVER);
    for Exchange { request, response, sent_at, received_at, .. } in &branch.exchanges {
        match (request, response) {
            (Request::Commit(CommitRequest { heuristic_reason: Some(_), .. }), Some(Response::Commit(_)))
            | (
                Request::Rollback(RollbackRequest { heuristic_reason: Some(_), .. }),
                Some(Response::Rollback(_)),
            ) => {
                decided_at = decided_at.min(*received_at);
            }
            (Request::Forget(_), _) => forget_requested_at = forget_requested_at.min(*sent_at),
            _ => {}
        }
        if matches!(response, Some(Response::Forget(_))) && *sent_at > decided_at {
            forgotten_at = forgotten_at.min(*received_at);
        }
    }
    if decided_at == NEVER {
        return;
    }
    report.add_count("heuristic decisions", 1);
    for listing in
        listings.iter().filter(|listing| listing.node == branch.node && listing.started_at > decided_at)
    {
        let count = listing.heuristic_xids.iter().filter(|xid| **xid == branch.xid).count();
        if (listing.ended_at < forget_requested_at && count != 1)
            || (listing.started_at > forgotten_at && count != 0)
        {
            let events = [decided_at, forgotten_at, listing.started_at, listing.ended_at];
            let message = format!("the heuristic decision of {branch} is listed {count} times");
            report.add_violation(ViolationKind::WrongListing, events, message);
        }
    }
}

fn collect_listings(history: &History) -> Vec<Listing<'_>> {
    let mut complete = Vec::new();
    let mut by_page_token: HashMap<(u32, &[u8]), Vec<Listing>> = HashMap::new();
    for exchange in &history.exchanges {
        let (Request::Recover(request @ RecoverRequest { filter: None, .. }), Some(Response::Recover(page))) =
            (&exchange.request, &exchange.response)
        else {
            continue;
        };
        let (node, sent_at) = (exchange.node, exchange.sent_at);
        let earlier_pages = if request.page_token.is_empty() {
            Some(Listing {
                node,
                started_at: sent_at,
                ended_at: sent_at,
                xids: Vec::new(),
                heuristic_xids: Vec::new(),
            })
        } else {
            // Listings that were given the same token are interchangeable.
            let candidates = by_page_token.get(&(node, &request.page_token[..]));
            candidates
                .and_then(|listings| listings.iter().rfind(|listing| listing.ended_at < sent_at))
                .cloned()
        };
        let Some(mut listing) = earlier_pages else { continue };
        listing.ended_at = exchange.received_at;
        listing.xids.extend(page.branches.iter().filter_map(|branch| branch.xid.as_ref()));
        listing
            .heuristic_xids
            .extend(page.heuristic_branches.iter().filter_map(|branch| branch.xid.as_ref()));
        match &page.next_page_token[..] {
            [] => complete.push(listing),
            token => by_page_token.entry((node, token)).or_default().push(listing),
        }
    }
    complete
}
