//! Lets a restored node of format 3 take part in the fleet check, so that an upgraded partner need not wait for its upgrade.
//!
//! That release names a timeline by the time of its restore, and its upgrade keeps that number as the timeline's ID.

use std::collections::BTreeMap;

use prost::Message;
use tonic::{client::Grpc, codegen::http::uri::PathAndQuery};
use tonic_prost::ProstCodec;
use xalog_proto::*;

use super::AdminClient;
use crate::ClientError;

#[derive(Clone, Message)]
struct Format3Status {
    #[prost(enumeration = "NodeState", tag = "1")]
    state: i32,
    #[prost(message, optional, tag = "3")]
    point: Option<HistoryPoint>,
    #[prost(message, optional, tag = "6")]
    restored_cut: Option<RestoredCut>,
}

#[derive(Clone, Message)]
struct RestoredCut {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(bytes = "vec", repeated, tag = "2")]
    store_ids: Vec<Vec<u8>>,
    #[prost(int64, tag = "3")]
    restore_time_unix_ms: i64,
    #[prost(int64, optional, tag = "4")]
    first_vote_time_unix_ms: Option<i64>,
    #[prost(message, repeated, tag = "5")]
    earlier_restores: Vec<StoreRestore>,
}

#[derive(Clone, Message)]
struct StoreRestore {
    #[prost(bytes = "vec", tag = "1")]
    store_id: Vec<u8>,
    #[prost(int64, tag = "2")]
    restore_time_unix_ms: i64,
}

#[derive(Clone, Message)]
struct RecordRestoresRequest {
    #[prost(message, repeated, tag = "1")]
    restores: Vec<StoreRestore>,
}

impl Format3Status {
    /// Returns the state, the point and the timeline that the store will have after its upgrade. `None` unless it serves
    /// a fleet restore.
    fn into_node_status(self) -> Option<NodeStatus> {
        let point = self.point.filter(|_| self.state == i32::from(NodeState::Serving))?;
        let cut = self.restored_cut.filter(|cut| !cut.name.is_empty() && cut.restore_time_unix_ms > 0)?;
        let restores = cut.earlier_restores.into_iter();
        let known_ids = BTreeMap::from_iter(
            restores.map(|restore| (restore.store_id, restore.restore_time_unix_ms as u64)),
        );
        let phase = match cut.store_ids.iter().all(|id| *id == point.store_id || known_ids.contains_key(id)) {
            _ if cut.first_vote_time_unix_ms.is_some() => RestorePhase::Voted,
            true => RestorePhase::Confirmed,
            false => RestorePhase::Unconfirmed,
        };
        let to_known_timeline =
            |(store_id, timeline_id)| KnownTimeline { store_id, timeline_id, is_waived: false };
        let timeline = TimelineStatus {
            ancestry: vec![Timeline {
                id: cut.restore_time_unix_ms as u64,
                cut_id: cut.name,
                cut_store_ids: cut.store_ids,
                ..Default::default()
            }],
            phase: phase.into(),
            known_timelines: known_ids.into_iter().map(to_known_timeline).collect(),
            ..Default::default()
        };
        Some(NodeStatus {
            state: self.state,
            point: Some(point),
            timeline: Some(timeline),
            ..Default::default()
        })
    }
}

/// Format 3 takes no expected status, and silently records nothing after a vote, so only its response shows the effect.
fn has_recorded(status: &TimelineStatus, expected: &TimelineStatus, partners: &[KnownTimeline]) -> bool {
    status.ancestry == expected.ancestry
        && (expected.phase() == RestorePhase::Voted
            || partners.iter().all(|known| status.known_timelines.contains(known)))
}

impl AdminClient {
    async fn call_format_3(
        &self,
        path: &'static str,
        request: impl Message + 'static,
    ) -> Result<Option<NodeStatus>, ClientError> {
        let Some(mut client) = self.channel.clone().map(Grpc::new) else { return Ok(None) };
        client
            .ready()
            .await
            .map_err(|error| self.convert_status(&tonic::Status::from_error(error.into())))?;
        let call = self.create_call(request, Some(self.request_timeout));
        let response = client.unary(call, PathAndQuery::from_static(path), ProstCodec::default()).await;
        self.convert_result(response).map(Format3Status::into_node_status)
    }

    /// Returns `None` unless the only address is a node of format 3 that serves a fleet restore. The status has no metrics.
    pub async fn get_format_3_status(&self) -> Option<NodeStatus> {
        self.call_format_3("/xalog.v1.Admin/GetStatus", ()).await.ok()?
    }

    /// [`Self::record_timelines`] for a node of format 3. It needs no confirmation, and has no waivers, so those are omitted.
    pub async fn record_format_3_timelines(
        &self,
        request: RecordTimelinesRequest,
    ) -> Result<TimelineStatus, ClientError> {
        let (expected, mut partners) = (request.expected_status.unwrap_or_default(), request.known_timelines);
        let cut_store_ids = expected.ancestry.last().map_or(&[][..], |timeline| &timeline.cut_store_ids);
        partners.retain(|known| {
            !known.is_waived
                && cut_store_ids.contains(&known.store_id)
                && Some(&known.store_id) != self.expected_store_id.as_ref()
        });
        let to_restore = |known: &KnownTimeline| StoreRestore {
            store_id: known.store_id.clone(),
            restore_time_unix_ms: known.timeline_id as i64,
        };
        let request = RecordRestoresRequest { restores: partners.iter().map(to_restore).collect() };
        let status = self
            .call_format_3("/xalog.v1.Admin/RecordRestores", request)
            .await?
            .and_then(|status| status.timeline);
        status.filter(|status| has_recorded(status, &expected, &partners)).ok_or_else(|| {
            ClientError::Unanswered {
                endpoint: self.members.endpoint.clone(),
                reason: "the store has voted or was restored during the check".into(),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_status(
        restore_time_unix_ms: i64,
        has_voted: bool,
        partner_times: &[i64],
    ) -> Option<TimelineStatus> {
        let to_restore =
            |&restore_time_unix_ms: &i64| StoreRestore { store_id: vec![2], restore_time_unix_ms };
        let cut = RestoredCut {
            name: "cut".into(),
            store_ids: vec![vec![1], vec![2]],
            restore_time_unix_ms,
            first_vote_time_unix_ms: has_voted.then_some(9),
            earlier_restores: partner_times.iter().map(to_restore).collect(),
        };
        let point = Some(HistoryPoint { store_id: vec![1], ..Default::default() });
        Format3Status { state: NodeState::Serving.into(), point, restored_cut: Some(cut) }
            .into_node_status()?
            .timeline
    }

    #[test]
    fn a_record_counts_only_if_the_same_restore_has_it_before_its_first_vote() {
        assert_eq!(convert_status(0, false, &[]), None);
        let expected = convert_status(5, false, &[]).unwrap();
        assert_eq!((expected.get_current_id(), expected.phase()), (5, RestorePhase::Unconfirmed));
        let partners = [KnownTimeline { store_id: vec![2], timeline_id: 7, is_waived: false }];
        for (time, has_voted, partner_times, phase, is_recorded) in [
            (5, false, &[6, 7][..], RestorePhase::Confirmed, true),
            (5, true, &[7], RestorePhase::Voted, true),
            (5, true, &[], RestorePhase::Voted, false),
            (5, false, &[7, 8], RestorePhase::Confirmed, false),
            (6, false, &[7], RestorePhase::Confirmed, false),
        ] {
            let status = convert_status(time, has_voted, partner_times).unwrap();
            assert_eq!(
                (status.phase(), has_recorded(&status, &expected, &partners)),
                (phase, is_recorded),
                "{status:?}"
            );
        }
    }
}
