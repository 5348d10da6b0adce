use std::{sync::Arc, time::Duration};

use tonic::{Code, Status, transport::Channel};
use xalog_proto::{admin_client::AdminClient as AdminStub, *};

use crate::{
    ClientError, ClientOptions,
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
        let call = self.create_call(GetStatusRequest {}, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.get_status(call).await)
    }

    pub async fn list_branches(
        &self,
        request: ListBranchesRequest,
    ) -> Result<ListBranchesResponse, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.list_branches(call).await)
    }

    pub async fn get_diagnostics(&self, request: GetDiagnosticsRequest) -> Result<Diagnostics, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.get_diagnostics(call).await)
    }

    pub async fn get_transaction(&self, xid: Xid) -> Result<GetTransactionResponse, ClientError> {
        let call = self.create_call(GetTransactionRequest { xid: Some(xid) }, Some(self.request_timeout));
        self.convert_result(self.create_stub().await?.get_transaction(call).await)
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
        self.convert_result(
            self.create_stub()
                .await?
                .write_checkpoint(self.create_call(WriteCheckpointRequest {}, None))
                .await,
        )
    }

    /// Has no timeout, but fails if the node stops answering pings.
    pub async fn clean_log(&self) -> Result<NodeStatus, ClientError> {
        self.clean_segments(Vec::new()).await
    }

    /// [`Self::clean_log`], which also rewrites the segments with these file names.
    pub async fn clean_segments(&self, segments: Vec<String>) -> Result<NodeStatus, ClientError> {
        self.convert_result(
            self.create_stub().await?.clean_log(self.create_call(CleanLogRequest { segments }, None)).await,
        )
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

    fn convert_result<T>(&self, result: Result<tonic::Response<T>, Status>) -> Result<T, ClientError> {
        result.map(tonic::Response::into_inner).map_err(|status| {
            let (endpoint, reason) = (self.members.endpoint.clone(), describe_status(&status).into());
            match decode_refusal(&status) {
                Some(refusal) => refusal,
                None if status.code() == Code::Unavailable => ClientError::NotSent { endpoint, reason },
                None => ClientError::Unanswered { endpoint, reason },
            }
        })
    }
}
