//! The processes or leaders of each store that have served a stream.

use std::collections::BTreeSet;

use xalog_proto::Response;

use crate::history::History;

pub fn count_incarnations(history: &History) -> usize {
    let incarnations = history.exchanges.iter().filter_map(|exchange| match &exchange.response {
        Some(Response::GetStoreInfo(info)) => Some((exchange.node, info.point.as_ref()?.incarnation)),
        _ => None,
    });
    incarnations.collect::<BTreeSet<_>>().len()
}
