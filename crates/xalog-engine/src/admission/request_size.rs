//! Bounds the memory of a request from its arrival, before any wait.

use xalog_proto::{Completion, ExecuteRequest, Request};

use crate::{
    admission::{FlowControl, MemoryCharge},
    node::Node,
    operations::estimate_request_memory,
    request_error::RequestError,
    tuning::{MAX_CONTEXT_LENGTH, MIN_LARGE_REQUEST_BYTES},
};

/// Only operations and the messages of a snapshot make a valid request large, and those are charged.
pub fn check_request_size(request: &Request) -> Result<(), RequestError> {
    match request {
        Request::Execute(request) => RequestError::check_limit(
            "branch_token length",
            request.branch_token.len(),
            MIN_LARGE_REQUEST_BYTES,
        ),
        Request::Read(_) | Request::AdvanceSnapshot(_) => Ok(()),
        _ => RequestError::check_limit(
            "the size of a request without operations",
            request.encoded_len(),
            MIN_LARGE_REQUEST_BYTES,
        ),
    }
}

pub fn check_context_length(coordinator_context: &[u8]) -> Result<(), RequestError> {
    RequestError::check_limit("coordinator_context length", coordinator_context.len(), MAX_CONTEXT_LENGTH)
}

/// Branch memory that no workspace owns. Dropping it frees that memory.
pub struct RequestCharge<'a> {
    flow_control: &'a FlowControl,
    memory: MemoryCharge,
}

impl Drop for RequestCharge<'_> {
    fn drop(&mut self) {
        std::mem::take(&mut self.memory).release_reservation(self.flow_control);
    }
}

impl Node {
    /// Charges a large `request` for its waits until its operations start. After an error, the caller must drop those
    /// operations before any wait.
    pub fn charge_execute(&self, request: &mut ExecuteRequest) -> Result<RequestCharge<'_>, RequestError> {
        let context = std::mem::take(&mut request.coordinator_context);
        if request.completion() == Completion::Prepare {
            check_context_length(&context)?;
            request.coordinator_context = context;
        }
        let mut charge = RequestCharge { flow_control: &self.flow_control, memory: MemoryCharge::default() };
        let byte_count = estimate_request_memory(&request.operations);
        if byte_count >= MIN_LARGE_REQUEST_BYTES {
            charge.memory.add_bytes(byte_count, &self.flow_control, &self.options.limits)?;
        }
        Ok(charge)
    }
}
