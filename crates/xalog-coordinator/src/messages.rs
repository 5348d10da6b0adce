//! Requests and responses that several parts of the coordinator use.

use xalog_client::{Client, ClientError, ResponseFuture};
use xalog_proto::{
    BranchState, CommitRequest, ErrorCode, ExpectedVote, GetStoreInfoRequest, GetStoreInfoResponse, Request,
    Response, RollbackRequest, Xid,
};

use crate::Decision;

/// A request that a node answers without waiting for a lock or a sync.
pub(crate) fn send_probe(client: &Client) -> ResponseFuture<GetStoreInfoResponse> {
    client.get_store_info(GetStoreInfoRequest::default())
}

/// An unconditional `Commit` or `Rollback` that is not heuristic, from a caller that knows the decision.
pub fn build_decision_request(decision: Decision, xid: Xid) -> Request {
    match decision {
        Decision::Commit => Request::Commit(CommitRequest { xid: Some(xid), ..Default::default() }),
        Decision::Rollback => {
            Request::Rollback(RollbackRequest { xid: Some(xid), is_verified: true, ..Default::default() })
        }
    }
}

/// Makes a `Commit` or `Rollback` fail on a branch of another transaction than that of `expected_vote`.
pub(crate) fn add_expected_vote(mut request: Request, expected_vote: ExpectedVote) -> Request {
    if let Request::Commit(CommitRequest { expected_vote: field, .. })
    | Request::Rollback(RollbackRequest { expected_vote: field, .. }) = &mut request
    {
        *field = (expected_vote != ExpectedVote::default()).then(|| expected_vote.into());
    }
    request
}

/// The commit of a one-sync transaction, if nobody waits for its acknowledgement.
pub(crate) fn build_deferred_commit(xid: Xid) -> Request {
    Request::Commit(CommitRequest {
        xid: Some(xid),
        defers_sync: true,
        defers_response: true,
        ..Default::default()
    })
}

/// The commit of a two-phase transaction, until a participant has committed.
pub(crate) fn build_conditional_commit(xid: Xid) -> Request {
    Request::Commit(CommitRequest { xid: Some(xid), unless_fenced: true, ..Default::default() })
}

/// A final response to a decision.
#[derive(PartialEq)]
pub(crate) enum Acknowledgement {
    Plain,
    /// An operator made the same decision, which remains to be forgotten.
    Heuristic,
    /// The transaction is finished, but the node no longer tells how.
    Released,
    Contrary {
        state: BranchState,
        is_heuristic: bool,
    },
}

impl Acknowledgement {
    /// An error means that the decision must be sent again.
    pub fn from_response(response: Result<Response, ClientError>) -> Result<Self, ClientError> {
        let convert_flag = |is_heuristic| if is_heuristic { Self::Heuristic } else { Self::Plain };
        match response {
            Ok(Response::Commit(response)) => Ok(convert_flag(response.heuristic)),
            Ok(Response::Rollback(response)) => Ok(convert_flag(response.heuristic)),
            Ok(_) => Err(create_unexpected_response_error()),
            Err(ClientError::Node(error)) => match error.code() {
                ErrorCode::OutcomeReleased => Ok(Self::Released),
                ErrorCode::AlreadyDecided if error.state() == BranchState::ReadOnly => Ok(Self::Plain),
                ErrorCode::AlreadyDecided | ErrorCode::UnknownXid => {
                    Ok(Self::Contrary { state: error.state(), is_heuristic: error.heuristic })
                }
                _ => Err(ClientError::Node(error)),
            },
            Err(error) => Err(error),
        }
    }
}

pub(crate) fn create_unexpected_response_error() -> ClientError {
    ClientError::InvalidArgument("the node's response does not match the request".into())
}
