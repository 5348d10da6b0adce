//! Applies access rules to requests. See `docs/access-rules.md`.
//!
//! A caller without [`Permissions`] is unrestricted. Any other request passes [`authorize_request`], and
//! [`authorize_branch`] under the shard's lock if it names an XID. A refusal changes no branch and reports no
//! state, so it is no answer to a resolver. The exception is a refusal of keys in the caller's own active branch, which
//! fails that branch like any failed operation.

use std::{hash::BuildHasher, sync::Arc};

use foldhash::fast::FixedState;
use xalog_access::{Denial, KeyAccess, Ownership, Permissions, Subject};
use xalog_proto::{
    ErrorCode, IMPORT_FORMAT_ID, KeySelection, Operation, ReleaseOutcomesRequest, Request, Response, Xid,
    find_owner_series, operation::Kind,
};

use crate::{
    format::{
        branch_id::BranchId,
        keys::{KeyRange, to_user_key},
        records::Outcome,
    },
    locks::LockMode,
    request_error::RequestError,
    state::branches::{ActiveBranch, BranchLookup, BranchShard},
    xa::{
        release_bounds::parse_release_bounds,
        update::RecordWriter,
        xid_claims::{XidClaims, get_series},
    },
};

/// `None` without access rules.
pub type CallerPermissions<'a> = Option<&'a Arc<Permissions>>;

impl From<Denial> for RequestError {
    fn from(Denial(message): Denial) -> Self {
        Self { reveals_state: false, ..Self::new(ErrorCode::PermissionDenied, message) }
    }
}

fn deny_foreign_xid(permissions: &Permissions, id: &BranchId) -> RequestError {
    permissions.create_denial(format_args!("use the XID {id}, which belongs to another application")).into()
}

pub fn authorize_operations(permissions: &Permissions, operations: &[Operation]) -> Result<(), RequestError> {
    let check_key = |is_write, key: &[u8]| {
        permissions.check_key(if is_write { KeyAccess::Write } else { KeyAccess::Read }, key)
    };
    let check_selection = |access, keys: &Option<KeySelection>| {
        let (start_key, end_key) = keys.as_ref().map(KeySelection::compute_bounds).unwrap_or_default();
        permissions.check_range_access(access, &start_key, &end_key)
    };
    for (index, operation) in operations.iter().enumerate() {
        let result = match &operation.kind {
            Some(Kind::Get(get)) => check_key(get.for_update, &get.key),
            Some(Kind::Check(check)) => check_key(false, &check.key),
            Some(Kind::Scan(scan)) => permissions.check_range(&scan.start_key, &scan.end_key),
            Some(Kind::EstimateRange(estimate)) => check_selection(KeyAccess::Read, &estimate.keys),
            Some(Kind::DeleteRange(delete)) => check_selection(KeyAccess::Write, &delete.keys),
            Some(Kind::Put(put)) => check_key(true, &put.key),
            Some(Kind::Delete(delete)) => check_key(true, &delete.key),
            Some(Kind::Add(add)) => check_key(true, &add.key),
            Some(Kind::Increment(increment)) => check_key(true, &increment.key),
            Some(Kind::Update(update)) => check_key(update.has_add(), &update.key),
            // It fails as an invalid argument.
            None => Ok(()),
        };
        result.map_err(|denial| RequestError::from(denial).with_operation_index(index))?;
    }
    Ok(permissions.check_application("run operations")?)
}

/// Succeeds if the caller could take these locks itself.
fn check_locks<'a>(
    permissions: &Permissions,
    keys: impl IntoIterator<Item = (&'a [u8], LockMode)>,
    ranges: &[KeyRange],
) -> Result<(), Denial> {
    for (key, mode) in keys {
        let access = if mode.is_write() { KeyAccess::Write } else { KeyAccess::Read };
        permissions.check_key(access, to_user_key(key))?;
    }
    for range in ranges {
        permissions.check_range(to_user_key(&range.start), to_user_key(&range.end))?;
    }
    permissions.check_application("complete a branch")
}

fn check_active_locks(permissions: &Permissions, branch: &ActiveBranch) -> Result<(), Denial> {
    let workspace = branch.workspace.lock();
    check_locks(
        permissions,
        workspace.keys.iter().map(|(key, state)| (&key[..], state.mode)),
        &workspace.ranges,
    )
}

/// Before a vote or a one-phase commit, because the rules may have changed since the branch's earlier requests.
pub fn authorize_completion(
    permissions: CallerPermissions,
    branch: &ActiveBranch,
) -> Result<(), RequestError> {
    match (permissions, &branch.owner) {
        (None, _) => Ok(()),
        (Some(permissions), Some(owner)) if Arc::ptr_eq(permissions, owner) => Ok(()),
        (Some(permissions), _) => Ok(check_active_locks(permissions, branch)?),
    }
}

/// The checks that need no branch. It also limits what `request` can do to other applications.
pub(super) fn authorize_request(
    claims: &XidClaims,
    permissions: &Permissions,
    request: &mut Request,
) -> Result<(), RequestError> {
    match request {
        // `execute` checks the operations, once it has a branch to fail.
        Request::Execute(request) => authorize_new_xid(claims, permissions, request.new_xid.as_deref()),
        Request::Prepare(request) => authorize_new_xid(claims, permissions, request.new_xid.as_deref()),
        // `with_branch` checks these, so a revoked subject can still finish its own branches.
        Request::Commit(_) | Request::Rollback(_) | Request::GetBranch(_) => Ok(()),
        Request::Forget(_) => Ok(permissions.check_application("call Forget")?),
        Request::Read(request) => authorize_operations(permissions, &request.operations),
        // It lists every branch: recovery would take an omitted one for a finished one.
        Request::Recover(request) => {
            // A resolver cannot finish another application's transactions, so it must not take their listing.
            if let Some(filter) = request.filter.as_mut().filter(|filter| filter.resolver_group != 0) {
                let group = (filter.resolver_group, permissions.get_application_name());
                filter.resolver_group = FixedState::default().hash_one(group) | 1;
            }
            Ok(permissions.check_application("list branches")?)
        }
        Request::ReleaseOutcomes(request) => authorize_release(claims, permissions, request),
        Request::GetStoreInfo(request) => {
            // A stale mark stops the store for every application.
            request.skip_stale_mark |= !permissions.has_any_key(KeyAccess::Write);
            // A session disconnects the coordinator whose ID it has.
            let owner_id = request.session.as_ref().map(|session| &session.owner_id[..]);
            owner_id.and_then(find_owner_series).map_or(Ok(()), |(format_id, series_id)| {
                authorize_series(claims, permissions, &BranchId::from_parts(format_id, series_id, &[]))
            })
        }
        // Each read of a snapshot is checked like any other.
        Request::CreateSnapshot(request) => match &request.exact_prefix {
            Some(prefix) => Ok(permissions.check_prefix(prefix)?),
            None if permissions.has_any_key(KeyAccess::Read) => Ok(()),
            None => {
                Err(permissions.create_denial(format_args!("create a snapshot without a key to read")).into())
            }
        },
        // These need the snapshot's random ID, which only its creator has.
        Request::AdvanceSnapshot(_) => Ok(permissions.check_application("create a snapshot")?),
        Request::ReleaseSnapshot(_) => Ok(()),
    }
}

/// An operator's free text is for the branch's own application. No recovery needs it, unlike the XID and the context.
pub(super) fn hide_foreign_reasons(claims: &XidClaims, permissions: &Permissions, response: &mut Response) {
    let Response::Recover(page) = response else { return };
    for branch in page.heuristic_branches.iter_mut().filter(|_| !permissions.decides_all()) {
        let ownership = match postcard::from_bytes(&branch.owner) {
            Ok(owner) => permissions.find_ownership(&owner),
            Err(_) => BranchId::from_request(branch.xid.as_ref())
                .map_or(Ownership::Foreign, |id| claims.find_ownership(permissions, &id, u64::MAX)),
        };
        if ownership == Ownership::Foreign {
            branch.reason.clear();
        }
    }
}

fn authorize_new_xid(
    claims: &XidClaims,
    permissions: &Permissions,
    new_xid: Option<&Xid>,
) -> Result<(), RequestError> {
    // An invalid one is refused later, with its field's name.
    let new_id = new_xid.and_then(|xid| BranchId::from_request(Some(xid)).ok());
    new_id.map_or(Ok(()), |id| authorize_series(claims, permissions, &id))
}

fn authorize_series(
    claims: &XidClaims,
    permissions: &Permissions,
    id: &BranchId,
) -> Result<(), RequestError> {
    if permissions.decides_all() || claims.find_ownership(permissions, id, u64::MAX) != Ownership::Foreign {
        return Ok(());
    }
    Err(deny_foreign_xid(permissions, id))
}

fn authorize_release(
    claims: &XidClaims,
    permissions: &Permissions,
    request: &ReleaseOutcomesRequest,
) -> Result<(), RequestError> {
    let ReleaseOutcomesRequest { format_id, start_id, end_id, gap_start_id, .. } = request;
    if permissions.decides_all() {
        return Ok(());
    }
    let (first_id, range) = parse_release_bounds(*format_id, start_id, end_id)?;
    let is_in_one_series = get_series(&first_id).is_some_and(|series| {
        let series_id = &start_id[..start_id.len() + series.len() - range.start.len()];
        end_id.starts_with(series_id) && (gap_start_id.is_empty() || gap_start_id.starts_with(series_id))
    });
    if !is_in_one_series {
        let action =
            format_args!("release the range from {first_id}, which is not within one series of XIDs");
        return Err(permissions.create_denial(action).into());
    }
    match claims.find_ownership(permissions, &first_id, u64::MAX) {
        Ownership::Own => Ok(()),
        Ownership::Foreign => Err(deny_foreign_xid(permissions, &first_id)),
        Ownership::Ownerless => Ok(permissions.check_application("release outcomes")?),
    }
}

/// Whether the caller may continue, inspect or decide the branch. One without an owner goes by its locks.
pub(super) fn authorize_branch(
    claims: &XidClaims,
    permissions: CallerPermissions,
    shard: &BranchShard,
    id: &BranchId,
    lookup: &BranchLookup,
    owner_number: u32,
) -> Result<(), RequestError> {
    let Some(permissions) = permissions.filter(|permissions| !permissions.decides_all()) else {
        return Ok(());
    };
    let find_ownership = |owner: Option<&Arc<Subject>>, sequence_bound| match owner {
        Some(owner) => permissions.find_ownership(owner),
        None => claims.find_ownership(permissions, id, sequence_bound),
    };
    // The denial of a lock is dropped, because it names another application's key.
    let is_permitted = match lookup {
        BranchLookup::Active(branch)
            if branch.owner.as_ref().is_some_and(|owner| Arc::ptr_eq(owner, permissions)) =>
        {
            true
        }
        BranchLookup::Active(branch) => match find_ownership(branch.get_subject(), 0) {
            Ownership::Ownerless => check_active_locks(permissions, branch).is_ok(),
            ownership => ownership == Ownership::Own,
        },
        BranchLookup::Prepared { sequence } => {
            let vote = &shard.prepared[id].vote;
            let keys = vote.keys.iter().map(|locked| (&locked.key[..], locked.access.get_lock_mode()));
            match find_ownership(vote.owner.as_ref(), *sequence) {
                Ownership::Ownerless => check_locks(permissions, keys, &vote.ranges).is_ok(),
                ownership => ownership == Ownership::Own,
            }
        }
        // A manager's recovery would take another application's outcome for that of its own sibling.
        BranchLookup::Decided { .. } if owner_number != 0 => {
            find_ownership(claims.outcome_owners.find_owner(owner_number).as_ref(), u64::MAX)
                != Ownership::Foreign
        }
        BranchLookup::Decided { outcome: Outcome::Committed, sequence, is_heuristic: false }
            if get_series(id).is_none() =>
        {
            find_ownership(shard.commit_owners.find_owner(*sequence).flatten().as_ref(), u64::MAX)
                != Ownership::Foreign
        }
        BranchLookup::Unknown
        | BranchLookup::Decided { .. }
        | BranchLookup::Released
        | BranchLookup::Expired => {
            let owner = shard.heuristics.get(id).and_then(|heuristic| heuristic.details.owner.as_ref());
            find_ownership(owner, u64::MAX) != Ownership::Foreign
        }
    };
    if is_permitted { Ok(()) } else { Err(deny_foreign_xid(permissions, id)) }
}

/// Claims the series of a new branch. Not even `decide_all` or an operator starts a branch in another
/// application's series, because that application could decide or release it. They may resume its import, whose
/// branches commit at once and write the application's own file.
pub(super) fn authorize_start(
    claims: &XidClaims,
    writer: RecordWriter,
    permissions: &Permissions,
    shard: &mut BranchShard,
    id: &BranchId,
) -> Result<(), RequestError> {
    let may_resume_import = permissions.decides_all() && id.get_format_id() == IMPORT_FORMAT_ID;
    if claims.try_claim_series(writer, shard, permissions, id)? || may_resume_import {
        return Ok(());
    }
    Err(deny_foreign_xid(permissions, id))
}
