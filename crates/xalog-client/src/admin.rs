use std::{sync::Arc, time::Duration};

use prost::Message;
use tonic::{Code, Status, transport::Channel};
use xalog_proto::{admin_client::AdminClient as AdminStub, *};

use crate::{ClientError, ClientOptions, error::describe_status};

/// A client for the `Admin` service of `admin.proto`. Every call is safe to repeat.
#[derive(Clone)]
pub struct AdminClient {
    stub: AdminStub<Channel>,
    endpoint: Arc<str>,
    expected_store_id: Option<Vec<u8>>,
    request_timeout: Duration,
}

impl AdminClient {
    /// The first call opens the connection. Must be called inside a Tokio runtime.
    pub fn new(endpoint: &str, options: ClientOptions) -> Result<Self, ClientError> {
        let channel = options.build_transport(endpoint.trim())?.connect_lazy();
        Ok(Self {
            stub: AdminStub::new(channel).max_decoding_message_size(usize::MAX),
            endpoint: endpoint.trim().into(),
            expected_store_id: options.expected_store_id,
            request_timeout: options.request_timeout,
        })
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        let call = self.create_call(GetStatusRequest {}, Some(self.request_timeout));
        self.convert_result(self.stub.clone().get_status(call).await)
    }

    pub async fn list_branches(
        &self,
        request: ListBranchesRequest,
    ) -> Result<ListBranchesResponse, ClientError> {
        let call = self.create_call(request, Some(self.request_timeout));
        self.convert_result(self.stub.clone().list_branches(call).await)
    }

    pub async fn get_transaction(&self, xid: Xid) -> Result<GetTransactionResponse, ClientError> {
        let call = self.create_call(GetTransactionRequest { xid: Some(xid) }, Some(self.request_timeout));
        self.convert_result(self.stub.clone().get_transaction(call).await)
    }

    /// Has no timeout, but fails if the node stops answering pings.
    pub async fn write_checkpoint(&self) -> Result<NodeStatus, ClientError> {
        self.convert_result(
            self.stub.clone().write_checkpoint(self.create_call(WriteCheckpointRequest {}, None)).await,
        )
    }

    /// Has no timeout, but fails if the node stops answering pings.
    pub async fn clean_log(&self) -> Result<NodeStatus, ClientError> {
        self.clean_segments(Vec::new()).await
    }

    /// [`Self::clean_log`], which also rewrites the segments with these file names.
    pub async fn clean_segments(&self, segments: Vec<String>) -> Result<NodeStatus, ClientError> {
        self.convert_result(
            self.stub.clone().clean_log(self.create_call(CleanLogRequest { segments }, None)).await,
        )
    }

    fn create_call<T>(&self, message: T, timeout: Option<Duration>) -> tonic::Request<T> {
        let mut call = tonic::Request::new(message);
        if let Some(timeout) = timeout {
            call.set_timeout(timeout);
        }
        if let Some(store_id) = &self.expected_store_id {
            let value = hex::encode(store_id).parse().expect("hexadecimal digits are valid metadata");
            call.metadata_mut().insert(STORE_ID_METADATA, value);
        }
        call
    }

    fn convert_result<T>(&self, result: Result<tonic::Response<T>, Status>) -> Result<T, ClientError> {
        result.map(tonic::Response::into_inner).map_err(|status| {
            let trailer = status.metadata().get_bin(ERROR_TRAILER).and_then(|value| value.to_bytes().ok());
            let (endpoint, reason) = (self.endpoint.clone(), describe_status(&status).into());
            match trailer.and_then(|bytes| Error::decode(bytes).ok()) {
                Some(error) => ClientError::Node(error.into()),
                None if status.code() == Code::Unavailable => ClientError::NotSent { endpoint, reason },
                None => ClientError::Unanswered { endpoint, reason },
            }
        })
    }
}
