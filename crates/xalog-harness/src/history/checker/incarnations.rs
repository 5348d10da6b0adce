//! Which process or leader of a store has served each stream.

use std::collections::{BTreeMap, HashMap};

use xalog_proto::{GetStoreInfoResponse, Response};

use super::Report;
use crate::history::{Exchange, History, NEVER, Time};

#[derive(Default)]
pub struct Incarnations {
    by_stream: HashMap<u64, u64>,
    /// By node and incarnation.
    first_report_times: BTreeMap<(u32, u64), Time>,
}

impl Incarnations {
    pub fn collect(history: &History, report: &mut Report) -> Self {
        let mut incarnations = Self::default();
        for exchange in &history.exchanges {
            if let Some(Response::GetStoreInfo(GetStoreInfoResponse { point: Some(point), .. })) =
                &exchange.response
            {
                incarnations.by_stream.insert(exchange.stream, point.incarnation);
                let time = incarnations
                    .first_report_times
                    .entry((exchange.node, point.incarnation))
                    .or_insert(NEVER);
                *time = exchange.received_at.min(*time);
            }
        }
        report.add_count("incarnations that served", incarnations.first_report_times.len());
        incarnations
    }

    /// Whether the request was sent to a leader whose successor had already answered.
    pub fn is_superseded(&self, exchange: &Exchange) -> bool {
        self.by_stream.get(&exchange.stream).is_some_and(|incarnation| {
            let later = (exchange.node, *incarnation)..=(exchange.node, u64::MAX);
            self.first_report_times.range(later).skip(1).any(|(_, time)| *time < exchange.sent_at)
        })
    }
}
