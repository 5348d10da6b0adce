//! The role that each replication request needs. One that is not listed here needs the peer role.

use xalog_tls::{Caller, PermissionDenied, Role};

use crate::protocol::Request;

/// The roles of which the sender of `request` needs one.
pub(crate) fn get_permitted_roles(request: &Request) -> &'static [Role] {
    match request {
        Request::ListMirrors
        | Request::AddMirror { .. }
        | Request::DropMirror { .. }
        | Request::TransferLeadership { .. }
        | Request::ReplaceMember { .. }
        | Request::ForceAdmission
        | Request::HoldCommits { .. }
        | Request::CheckTable { .. }
        | Request::TakeCut => &[Role::Operator],
        // Both a backup and a node that catches up read a snapshot.
        Request::OpenSnapshot | Request::ReadFile { .. } | Request::CloseSnapshot => {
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
        Request::ListMirrors => caller.log_repeated_operator_call("ListMirrors"),
        Request::ReadFile { .. } => caller.log_repeated_operator_call("ReadFile"),
        _ if roles.contains(&Role::Operator) => caller.log_operator_call(&format!("{request:?}")),
        _ => {}
    }
    Ok(())
}
