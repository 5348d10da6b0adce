mod format_3;

use std::{sync::Arc, time::Duration};

use tonic::{Code, Status, transport::Channel};
use xalog_proto::{admin_client::AdminClient as AdminStub, *};

use crate::{
    ClientError, ClientOptions,
    connection::OLD_RELEASE_REASON,
    error::{decode_refusal, describe_status},
    members::MemberSet,
};

/// A call that any store other than `store_id` refuses.
pub(crate) fn create_store_call<T>(message: T, store_id: Option<&[u8]>) -> tonic::Request<T> {
    let mut call = tonic::Request::new(message);
    if let Some(store_id) = store_id {
        let value = hex::encode(store_id).parse().expect("hexadecimal digits are valid metadata");
        call.metadata_mut().insert(STORE_ID_METADATA, value);
    }
    call
}

/// A client for the `Admin` service of `admin.proto`. Every call is safe to repeat.
///
/// With one address, calls go to that node, even if it is a follower. With several, they go to the leader.
/// A node before release 0.3.0 fails each with [`ClientError::NotSent`], because the fields that it lacks would be misread.
#[derive(Clone)]
pub struct AdminClient {
    members: Arc<MemberSet>,
    /// Set for one address.
    channel: Option<Channel>,
    expected_store_id: Option<Vec<u8>>,
    request_timeout: Duration,
}

impl AdminClient {
    /// The first call opens the connection. Must be called inside a Tokio runtime.
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let members = Arc::new(MemberSet::new(endpoint, options.clone())?);
        let transport = members.get_only_address().map(|address| options.build_transport(&address));
        Ok(Self {
            members,
            channel: transport.transpose()?.map(|transport| transport.connect_lazy()),
            expected_store_id: options.expected_store_id,
            request_timeout: options.request_timeout,
        })
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.fetch_status(&mut self.create_stub().await?).await
    }

    /// Returns why the store might stop serving if this member stopped now, or an empty string. Idle voters must first
    /// write to their disks.
    pub async fn fetch_stop_blocker(&self) -> Result<String, ClientError> {
        let request = GetStatusRequest { probes_disks: true };
        Ok(self.request_status(&mut self.create_stub().await?, request).await?.stop_objection)
    }

    pub async fn list_branches(
        &self,
        request: ListBranchesRequest,
    ) -> Result<ListBranchesResponse, ClientError> {
        let response =
            self.run_query(request, |mut stub, call| async move { stub.list_branches(call).await });
        Ok(response.await?.into_inner())
    }

    pub async fn get_diagnostics(&self, request: GetDiagnosticsRequest) -> Result<Diagnostics, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.get_diagnostics(call).await)
    }

    /// Release 0.3.0 does not report `is_reused`, so this sets it for each of its votes that may follow an expiry.
    pub async fn get_transaction(&self, xid: Xid) -> Result<GetTransactionResponse, ClientError> {
        let is_reusable = OutcomeExpiry::from_format_id(xid.format_id) == OutcomeExpiry::AfterRetention;
        let request = GetTransactionRequest { xid: Some(xid) };
        let response =
            self.run_query(request, |mut stub, call| async move { stub.get_transaction(call).await });
        let (metadata, mut response, _) = response.await?.into_parts();
        if !metadata.contains_key(MAX_FORMAT_METADATA) && is_reusable && response.retained_age_ms.is_some() {
            response.branches.iter_mut().for_each(|branch| branch.is_reused = branch.in_doubt.is_some());
        }
        Ok(response)
    }

    pub async fn record_timelines(
        &self,
        request: RecordTimelinesRequest,
    ) -> Result<TimelineStatus, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.record_timelines(call).await)
    }

    /// Has no timeout, but fails if the node stops answering pings.
    pub async fn write_checkpoint(&self) -> Result<NodeStatus, ClientError> {
        let call = self.create_call(WriteCheckpointRequest {}, None);
        self.convert_result(self.create_checked_stub().await?.write_checkpoint(call).await)
    }

    /// Has no timeout, but fails if the node stops answering pings.
    pub async fn clean_log(&self) -> Result<NodeStatus, ClientError> {
        self.clean_segments(Vec::new()).await
    }

    /// [`Self::clean_log`], which also rewrites the segments with these file names.
    pub async fn clean_segments(&self, segments: Vec<String>) -> Result<NodeStatus, ClientError> {
        let call = self.create_call(CleanLogRequest { segments }, None);
        self.convert_result(self.create_checked_stub().await?.clean_log(call).await)
    }

    async fn fetch_status(&self, stub: &mut AdminStub<Channel>) -> Result<NodeStatus, ClientError> {
        self.request_status(stub, GetStatusRequest::default()).await
    }

    async fn request_status(
        &self,
        stub: &mut AdminStub<Channel>,
        request: GetStatusRequest,
    ) -> Result<NodeStatus, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        let status = self.convert_result(stub.get_status(call).await)?;
        // Its empty `stop_objection` and `timeline` would read as approvals.
        if !status.metrics.contains_key("max_format") {
            return Err(self.create_old_release_error());
        }
        Ok(status)
    }

    /// Runs a call that changes nothing, and returns the response of release 0.3.0 or later.
    async fn run_query<Q: Clone, R, F: Future<Output = Result<tonic::Response<R>, Status>>>(
        &self,
        request: Q,
        send_call: impl Fn(AdminStub<Channel>, tonic::Request<Q>) -> F,
    ) -> Result<tonic::Response<R>, ClientError> {
        let mut stub = self.create_stub().await?;
        let call = self.create_call(request.clone(), Some(self.request_timeout));
        let response = send_call(stub.clone(), call).await.map_err(|status| self.convert_status(&status))?;
        if response.metadata().contains_key(MAX_FORMAT_METADATA) {
            return Ok(response);
        }
        // Only the status tells 0.3.0 from an earlier release. The node may have been upgraded since that response,
        // whereas it cannot return to an earlier release before the next.
        self.fetch_status(&mut stub).await?;
        let call = self.create_call(request, Some(self.request_timeout));
        send_call(stub, call).await.map_err(|status| self.convert_status(&status))
    }

    /// Fails for a node before release 0.3.0.
    async fn create_checked_stub(&self) -> Result<AdminStub<Channel>, ClientError> {
        let mut stub = self.create_stub().await?;
        self.fetch_status(&mut stub).await?;
        Ok(stub)
    }

    async fn create_stub(&self) -> Result<AdminStub<Channel>, ClientError> {
        let channel = match &self.channel {
            Some(channel) => channel.clone(),
            None => self.members.find_leader(self.expected_store_id.as_deref(), |_| true).await?.channel,
        };
        Ok(AdminStub::new(channel).max_decoding_message_size(usize::MAX))
    }

    fn create_call<T>(&self, message: T, timeout: Option<Duration>) -> tonic::Request<T> {
        let mut call = create_store_call(message, self.expected_store_id.as_deref());
        if let Some(timeout) = timeout {
            call.set_timeout(timeout);
        }
        call
    }

    fn create_old_release_error(&self) -> ClientError {
        ClientError::NotSent { endpoint: self.members.endpoint.clone(), reason: OLD_RELEASE_REASON.into() }
    }

    fn convert_result<T>(&self, result: Result<tonic::Response<T>, Status>) -> Result<T, ClientError> {
        result.map(tonic::Response::into_inner).map_err(|status| self.convert_status(&status))
    }

    fn convert_status(&self, status: &Status) -> ClientError {
        let (endpoint, reason) = (self.members.endpoint.clone(), describe_status(status).into());
        match decode_refusal(status) {
            Some(refusal) => refusal,
            None if status.code() == Code::Unavailable => ClientError::NotSent { endpoint, reason },
            // `GetDiagnostics` and `RecordTimelines` exist since release 0.3.0.
            None if status.code() == Code::Unimplemented => self.create_old_release_error(),
            None => ClientError::Unanswered { endpoint, reason },
        }
    }
}
