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
    // One command polls the list, or reads thousands of chunks, after a request that is logged.
    let is_repeated = matches!(request, Request::ListMirrors | Request::ReadFile { .. });
    if roles.contains(&Role::Operator) && !is_repeated {
        caller.log_operator_call(&format!("{request:?}"));
    }
    Ok(())
}
