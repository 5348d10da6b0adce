//! The role that each replication request needs. One that is not listed here needs the peer role.

use xalog_tls::{Caller, PermissionDenied, Role};

use crate::protocol::{ControlRequest, Request};

/// The roles of which the sender of `request` needs one.
pub(crate) fn get_permitted_roles(request: &Request) -> &'static [Role] {
    match request {
        Request::Control(
            ControlRequest::Heartbeat(_)
            | ControlRequest::ReportLostRecords(())
            | ControlRequest::WaitForConfirmation(_),
        ) => &[Role::Peer],
        Request::Control(_) | Request::HoldCommits { .. } | Request::CheckTable { .. } | Request::TakeCut => {
            &[Role::Operator]
        }
        // Both a backup and the winner of an election copy a store's files.
        Request::OpenFileSet | Request::ReadFile { .. } | Request::CloseFileSet => {
            &[Role::Operator, Role::Peer]
        }
        _ => &[Role::Peer],
    }
}

pub(crate) fn authorize_request(caller: &Caller, request: &Request) -> Result<(), PermissionDenied> {
    let roles = get_permitted_roles(request);
    caller.require_any_role(roles, "this replication request")?;
    match request {
        // One command polls the list, or reads thousands of chunks.
        Request::Control(ControlRequest::ListMembers(())) => caller.log_repeated_operator_call("ListMembers"),
        Request::Control(ControlRequest::FinalizeUpgrade(())) => {
            caller.log_repeated_operator_call("FinalizeUpgrade")
        }
        Request::ReadFile { .. } => caller.log_repeated_operator_call("ReadFile"),
        Request::Control(request) if roles.contains(&Role::Operator) => {
            caller.log_operator_call(&format!("{request:?}"))
        }
        _ if roles.contains(&Role::Operator) => caller.log_operator_call(&format!("{request:?}")),
        _ => {}
    }
    Ok(())
}
