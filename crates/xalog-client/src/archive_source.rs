use std::{collections::BTreeSet, iter};

use tokio::time::{Instant, timeout};
use tonic::{Status, transport::Channel};
use xalog_proto::{
    ErrorCode, GetLogEndRequest, LogEnd, MAX_FORMAT_METADATA, ReadBatchesRequest, ReadBatchesResponse,
    archive_source_client::ArchiveSourceClient,
};

use crate::{
    ClientError, ClientOptions,
    admin::create_store_call,
    error::{decode_refusal, describe_status},
    members::{Leader, MemberSet},
    split_endpoint,
};

/// A client for the `ArchiveSource` service of `archive.proto`.
pub struct ArchiveSource {
    members: MemberSet,
    options: ClientOptions,
    max_format: Option<u32>,
    configured_addresses: Vec<String>,
    reported_addresses: Vec<String>,
    /// Has answered the last [`Self::get_log_end`].
    leader: Option<Leader>,
    /// Since then, no member that answers has had the requested batches.
    refusal_time: Option<Instant>,
}

fn convert_status(address: &str, status: &Status) -> ClientError {
    decode_refusal(status).unwrap_or_else(|| ClientError::NotSent {
        endpoint: address.into(),
        reason: describe_status(status).into(),
    })
}

fn create_stub(channel: Channel) -> ArchiveSourceClient<Channel> {
    ArchiveSourceClient::new(channel).max_decoding_message_size(usize::MAX)
}

impl ArchiveSource {
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        Ok(Self {
            members: MemberSet::new(endpoint, options.clone())?,
            options,
            max_format: None,
            configured_addresses: split_endpoint(endpoint).map(String::from).collect(),
            reported_addresses: Vec::new(),
            leader: None,
            refusal_time: None,
        })
    }

    /// Names the newest format whose batches the caller can parse. A store of a later one refuses
    /// [`Self::get_log_end`], and assumes format 4 without this.
    pub fn with_max_format(self, max_format: u32) -> Self {
        Self { max_format: Some(max_format), ..self }
    }

    pub fn get_leader_address(&self) -> Option<&str> {
        self.leader.as_ref().map(|leader| leader.address.as_str())
    }

    /// After an error or a cancellation, the next call searches for the leader again.
    pub async fn get_log_end(&mut self, includes_cursor: bool) -> Result<LogEnd, ClientError> {
        let leader = match self.leader.take() {
            Some(leader) => leader,
            None => self.members.find_leader(self.options.expected_store_id.as_deref(), |_| true).await?,
        };
        let mut call = create_store_call(
            GetLogEndRequest { includes_cursor },
            self.options.expected_store_id.as_deref(),
        );
        if let Some(max_format) = self.max_format {
            call.metadata_mut().insert(MAX_FORMAT_METADATA, max_format.into());
        }
        let response = create_stub(leader.channel.clone()).get_log_end(call).await;
        let log_end = response.map_err(|status| convert_status(&leader.address, &status))?.into_inner();
        self.options.expected_store_id = Some(log_end.store_id.clone());
        self.reported_addresses.clone_from(&log_end.member_addresses);
        self.members.record_members(log_end.member_addresses.clone());
        self.leader = Some(leader);
        Ok(log_end)
    }

    /// Asks the leader, and then each other member. Fails with `HISTORY_EXPIRED` or `DATA_CORRUPTED` only once all
    /// lack the batches, or the rest have not answered for the options' `request_timeout`.
    pub async fn read_batches(
        &mut self,
        request: ReadBatchesRequest,
    ) -> Result<ReadBatchesResponse, ClientError> {
        let first_address =
            self.leader.as_ref().map_or(&self.configured_addresses[0], |leader| &leader.address);
        let mut addresses =
            BTreeSet::from_iter(self.configured_addresses.iter().chain(&self.reported_addresses));
        addresses.remove(first_address);
        let (mut refusal, mut failure) = (None, None);
        for address in iter::once(first_address).chain(addresses) {
            let error = match self.read_from_member(address, request.clone()).await {
                Ok(response) => {
                    self.refusal_time = None;
                    return Ok(response);
                }
                Err(error) => error,
            };
            match error.get_code() {
                Some(ErrorCode::HistoryDiverged) if address == first_address => return Err(error),
                Some(ErrorCode::HistoryExpired | ErrorCode::DataCorrupted) => refusal.get_or_insert(error),
                _ => failure.get_or_insert(error),
            };
        }
        let has_timed_out = refusal.is_some()
            && self.refusal_time.get_or_insert_with(Instant::now).elapsed() >= self.options.request_timeout;
        if let Some(failure) = failure.filter(|_| !has_timed_out) {
            return Err(failure);
        }
        self.refusal_time = None;
        Err(refusal.expect("each member has refused or failed"))
    }

    async fn read_from_member(
        &self,
        address: &str,
        request: ReadBatchesRequest,
    ) -> Result<ReadBatchesResponse, ClientError> {
        let mut stub = create_stub(match self.leader.as_ref().filter(|leader| leader.address == address) {
            Some(leader) => leader.channel.clone(),
            None => self.members.build_transport(address)?.connect_lazy(),
        });
        let ClientOptions { request_timeout, expected_store_id, .. } = &self.options;
        let response = stub.read_batches(create_store_call(request, expected_store_id.as_deref()));
        let response = timeout(*request_timeout, response).await.unwrap_or_else(|_| {
            Err(Status::deadline_exceeded(format!("no response arrived within {request_timeout:?}")))
        });
        response.map(tonic::Response::into_inner).map_err(|status| convert_status(address, &status))
    }
}
