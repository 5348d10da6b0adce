//! Fencing: a later session of a transaction manager shuts out the streams of its earlier ones.

use std::collections::HashMap;

use xalog_proto::{GetStoreInfoRequest, Request, Response, Session};

use super::{Report, ViolationKind};
use crate::history::{Exchange, History, NEVER, Time};

/// For each stream that has a session, when a later one may first have fenced it, and when one
/// certainly had.
pub struct Fences(HashMap<u64, (Time, Time)>);

impl Fences {
    pub fn collect(history: &History) -> Self {
        let mut handshakes: HashMap<_, Vec<(&Exchange, &Session)>> = HashMap::new();
        for exchange in &history.exchanges {
            if let Request::GetStoreInfo(GetStoreInfoRequest { session: Some(session), .. }) =
                &exchange.request
            {
                handshakes.entry((exchange.node, &session.owner_id)).or_default().push((exchange, session));
            }
        }
        let mut fences = HashMap::new();
        for handshakes in handshakes.values() {
            for (handshake, session) in handshakes {
                let later = handshakes
                    .iter()
                    .filter(|(_, other)| other.epoch > session.epoch)
                    .map(|(later, _)| later);
                let possible_at = later.clone().map(|later| later.sent_at).min().unwrap_or(NEVER);
                let certain = later.filter(|later| {
                    later.sent_at > handshake.received_at
                        && matches!(later.response, Some(Response::GetStoreInfo(_)))
                });
                fences.insert(
                    handshake.stream,
                    (possible_at, certain.map(|later| later.received_at).min().unwrap_or(NEVER)),
                );
            }
        }
        Self(fences)
    }

    pub fn may_be_fenced(&self, exchange: &Exchange) -> bool {
        self.0.get(&exchange.stream).is_some_and(|(possible_at, _)| *possible_at < exchange.received_at)
    }

    pub fn check_fenced_requests(&self, history: &History, report: &mut Report) {
        for exchange in &history.exchanges {
            let fenced_at = self.0.get(&exchange.stream).map_or(NEVER, |(_, certain_at)| *certain_at);
            match &exchange.response {
                Some(Response::Error(_)) if fenced_at < exchange.sent_at => {
                    report.add_count("fenced requests refused", 1)
                }
                Some(_) if fenced_at < exchange.sent_at => report.add_violation(
                    ViolationKind::FencedRequestExecuted,
                    [fenced_at, exchange.sent_at, exchange.received_at],
                    format!(
                        "node {} ran a request of a session that a later one had replaced",
                        exchange.node
                    ),
                ),
                _ => {}
            }
        }
    }
}
