//! The role that each gRPC call needs, and the access rules of its caller, which the engine applies. A path that is not
//! listed here needs the operator role.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll},
};

use axum::http;
use futures::future::{Either, Ready, ok};
use tonic::{body::Body, service::Routes};
use tower::Service;
use xalog_access::{Denial, PermissionCache, Permissions, Subject};
use xalog_proto::{CommitRequest, Error, ErrorCode, ForgetRequest, Request, Response, RollbackRequest, Xid};
use xalog_tls::{Caller, PermissionDenied, Role};

use crate::{
    connection::ConnectionInfo,
    node::ServerState,
    request_metrics::Call,
    status_code::{convert_to_status, create_error},
};

/// Returns `None` for the calls of applications, which every accepted certificate may make.
fn get_permitted_roles(path: &str) -> Option<&'static [Role]> {
    match path.rsplit_once('/').unwrap_or_default() {
        (
            "/xalog.v1.ResourceManager"
            | "/xalog.v1.ChangeFeed"
            | "/xalog.v1.FollowerConfirmation"
            | "/grpc.health.v1.Health"
            | "/grpc.reflection.v1.ServerReflection"
            | "/grpc.reflection.v1alpha.ServerReflection",
            _,
        )
        | ("/xalog.v1.Admin", "GetStatus") => None,
        // This service checks and logs each request of its stream.
        ("/xalog.replication.v1.Replication", "Call") => Some(&[Role::Operator, Role::Peer]),
        ("/xalog.replication.v1.Replication", _) => Some(&[Role::Peer]),
        _ => Some(&[Role::Operator]),
    }
}

fn convert_denial(PermissionDenied(reason): PermissionDenied) -> Error {
    create_error(ErrorCode::PermissionDenied, reason)
}

/// The caller of one call or stream.
pub(crate) struct Authorizer {
    caller: Arc<Caller>,
    /// `None` without access rules.
    permission_cache: Option<Arc<PermissionCache>>,
}

impl Authorizer {
    pub fn new(node: &ServerState, caller: Arc<Caller>) -> Self {
        let permission_cache = node.access_rules.as_ref().map(|file| {
            // A role is unrestricted, because it can copy the whole store anyway.
            let subject = match caller.has_role() {
                true => Subject::create_for_roles(),
                false => Subject::from_certificate(&caller.subject_attributes),
            };
            PermissionCache::new(file.clone(), subject).into()
        });
        Self { caller, permission_cache }
    }

    pub fn get_permission_cache(&self) -> Option<Arc<PermissionCache>> {
        self.permission_cache.clone()
    }

    pub fn get_permissions(&self) -> Option<Arc<Permissions>> {
        self.permission_cache.as_deref().map(PermissionCache::get_permissions)
    }

    /// Returns the `RequestOrigin::permissions` of `request`.
    pub fn authorize_request(&self, request: &Request) -> Result<Option<Arc<Permissions>>, Error> {
        check_role(&self.caller, request).map(|()| self.get_permissions())
    }

    /// For the engine's response to `call`.
    pub fn log_denial(&self, call: Call, response: &Response) {
        if let Response::Error(error) = response
            && error.code() == ErrorCode::PermissionDenied
        {
            self.caller.log_denial(&format!("{call:?}"), &error.message);
        }
    }

    pub fn authorize_feed(&self, key_prefix: &[u8]) -> Result<(), Error> {
        let Some(Err(Denial(reason))) =
            self.get_permissions().map(|permissions| permissions.check_prefix(key_prefix))
        else {
            return Ok(());
        };
        self.caller.log_denial("Subscribe", &reason);
        Err(create_error(ErrorCode::PermissionDenied, reason))
    }
}

/// Checks a request of the `ResourceManager` service, where only a heuristic decision needs a role.
fn check_role(caller: &Caller, request: &Request) -> Result<(), Error> {
    let (call_name, xid, reason) = match request {
        Request::Commit(CommitRequest { xid, heuristic_reason: Some(reason), .. }) => {
            ("heuristic Commit", xid, reason)
        }
        Request::Rollback(RollbackRequest { xid, heuristic_reason: Some(reason), .. }) => {
            ("heuristic Rollback", xid, reason)
        }
        // A transaction manager calls it too, but it removes the only listing of an operator's decision.
        Request::Forget(ForgetRequest { xid }) => {
            caller.log_operator_call(&format!("Forget of {}", describe_xid(xid)));
            return Ok(());
        }
        _ => return Ok(()),
    };
    caller.require_any_role(&[Role::Operator], call_name).map_err(convert_denial)?;
    caller.log_operator_call(&format!("{call_name} of {}: {reason:.1024}", describe_xid(xid)));
    Ok(())
}

/// The engine has not yet checked the lengths in a request.
fn describe_xid(xid: &Option<Xid>) -> String {
    format!("{:.1024}", xid.as_ref().map(ToString::to_string).unwrap_or_default())
}

/// The only routes that can be served, so every service is behind the check of roles.
#[derive(Clone)]
pub(crate) struct AuthorizedRoutes(pub Routes);

impl Service<http::Request<Body>> for AuthorizedRoutes {
    type Error = Infallible;
    type Future =
        Either<<Routes as Service<http::Request<Body>>>::Future, Ready<Result<Self::Response, Infallible>>>;
    type Response = http::Response<Body>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Service::<http::Request<Body>>::poll_ready(&mut self.0, context)
    }

    /// A call that needs a role gets its `Arc<Caller>` as an extension.
    fn call(&mut self, mut call: http::Request<Body>) -> Self::Future {
        let path = call.uri().path();
        if let Some(roles) = get_permitted_roles(path) {
            let caller = ConnectionInfo::from_extensions(call.extensions()).caller;
            if let Err(denial) = caller.require_any_role(roles, path) {
                return Either::Right(ok(convert_to_status(convert_denial(denial)).into_http()));
            }
            if path.starts_with("/xalog.v1.ArchiveSource/") {
                caller.log_repeated_operator_call("/xalog.v1.ArchiveSource");
            } else if path == "/xalog.v1.Admin/GetDiagnostics" {
                caller.log_repeated_operator_call(path);
            } else if roles == [Role::Operator] {
                caller.log_operator_call(path);
            }
            call.extensions_mut().insert(caller);
        }
        Either::Left(self.0.call(call))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlisted_paths_need_a_role() {
        for path in [
            "/xalog.v1.Admin/NewCall",
            "/xalog.v1.NewService/GetStatus",
            "/xalog.v1.ResourceManager2/Read",
            "",
        ] {
            assert_eq!(get_permitted_roles(path), Some(&[Role::Operator][..]), "{path}");
        }
        assert_eq!(get_permitted_roles("/xalog.replication.v1.Replication/NewCall"), Some(&[Role::Peer][..]));
    }
}
