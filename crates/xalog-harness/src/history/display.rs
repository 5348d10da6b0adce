//! One line of text for each event, with all user bytes escaped.

use std::fmt::{self, Display, Formatter};

use xalog_proto::{OperationResult, Request, Response, Xid, operation::Kind};

use super::{Event, EventKind};

impl Display for Event {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (seconds, microseconds) =
            (self.unix_microseconds / 1_000_000, self.unix_microseconds % 1_000_000);
        write!(formatter, "{seconds}.{microseconds:06} ")?;
        let node = self.node;
        match &self.kind {
            Some(EventKind::Request(message)) => {
                write!(formatter, "node {node} request #{} on stream {} ", message.request_id, self.stream)?;
                message.request.iter().try_for_each(|request| write_request(formatter, request))
            }
            Some(EventKind::Response(message)) => {
                write!(formatter, "node {node} response #{} ", message.request_id)?;
                message.response.iter().try_for_each(|response| write_response(formatter, response))?;
                write!(formatter, " synced_position={}", message.synced_position)
            }
            Some(EventKind::Result(result)) => {
                let xid = Xid {
                    format_id: result.format_id,
                    global_transaction_id: result.global_transaction_id.clone(),
                    branch_qualifier: Vec::new(),
                };
                let outcome = if result.is_committed { "committed" } else { "rolled back" };
                write!(formatter, "{xid} reported {outcome}, written_nodes={:?}", result.written_nodes)
            }
            Some(EventKind::NodeStopped(())) => write!(formatter, "node {node} stopped"),
            other => write!(formatter, "{other:?}"),
        }
    }
}

fn format_xid(xid: &Option<Xid>) -> String {
    xid.as_ref().map(Xid::to_string).unwrap_or_default()
}

fn write_request(formatter: &mut Formatter<'_>, request: &Request) -> fmt::Result {
    let operations = match request {
        Request::Execute(execute) => {
            let (xid, token) = (format_xid(&execute.xid), hex::encode(&execute.branch_token));
            write!(formatter, "Execute {xid} token={token} completion={:?}", execute.completion())?;
            &execute.operations
        }
        Request::Read(read) => {
            write!(formatter, "Read")?;
            &read.operations
        }
        Request::Prepare(prepare) => {
            let token = hex::encode(&prepare.branch_token);
            return write!(formatter, "Prepare {} token={token}", format_xid(&prepare.xid));
        }
        Request::Commit(commit) => return write!(formatter, "Commit {}", format_xid(&commit.xid)),
        Request::Rollback(rollback) => return write!(formatter, "Rollback {}", format_xid(&rollback.xid)),
        Request::Forget(forget) => return write!(formatter, "Forget {}", format_xid(&forget.xid)),
        Request::GetBranch(query) => return write!(formatter, "GetBranch {}", format_xid(&query.xid)),
        Request::ReleaseOutcomes(range) => {
            let (start_id, end_id) = (hex::encode(&range.start_id), hex::encode(&range.end_id));
            return write!(formatter, "ReleaseOutcomes {} [0x{start_id}, 0x{end_id})", range.format_id);
        }
        other => return write!(formatter, "{other:?}"),
    };
    operations.iter().filter_map(|operation| operation.kind.as_ref()).try_for_each(|kind| match kind {
        Kind::Get(get) if !get.ranges.is_empty() => {
            let suffix = if get.read_committed { "_committed" } else { "" };
            write!(formatter, " get_ranges{suffix}({}, {:?})", get.key.escape_ascii(), get.ranges)
        }
        Kind::Get(get) if get.read_committed => {
            write!(formatter, " get_committed({})", get.key.escape_ascii())
        }
        Kind::Get(get) => {
            write!(formatter, " get({}, for_update={})", get.key.escape_ascii(), get.for_update)
        }
        Kind::Put(put) => write!(formatter, " put({}, {})", put.key.escape_ascii(), put.value.escape_ascii()),
        Kind::Delete(delete) => write!(formatter, " delete({})", delete.key.escape_ascii()),
        Kind::Increment(increment) => {
            let (key, delta) = (increment.key.escape_ascii(), increment.delta);
            write!(formatter, " increment({key}, {delta}, {:?}, {:?})", increment.minimum, increment.maximum)
        }
        Kind::Update(update) => {
            write!(formatter, " update({}, {:?})", update.key.escape_ascii(), update.fields)
        }
        Kind::Add(add) => write!(formatter, " add({}, {})", add.key.escape_ascii(), add.delta),
        Kind::Check(check) => {
            let expected = format_value(check.expected_value.as_deref());
            write!(formatter, " check({}, {expected})", check.key.escape_ascii())
        }
        Kind::DeleteRange(_) | Kind::EstimateRange(_) => write!(formatter, " {kind:?}"),
        Kind::Scan(scan) => {
            let (start_key, end_key) = (scan.start_key.escape_ascii(), scan.end_key.escape_ascii());
            let name = if scan.reverse { "scan_reverse" } else { "scan" };
            let suffix = if scan.read_committed { "_committed" } else { "" };
            write!(formatter, " {name}{suffix}({start_key}, {end_key}, limit={})", scan.limit)
        }
    })
}

fn write_response(formatter: &mut Formatter<'_>, response: &Response) -> fmt::Result {
    match response {
        Response::Execute(execute) => {
            write!(formatter, "{:?} token={}", execute.state(), hex::encode(&execute.branch_token))?;
            write_results(formatter, &execute.results)
        }
        Response::Read(read) => write_results(formatter, &read.results),
        Response::Recover(page) => {
            write!(formatter, "next_page_token={}", hex::encode(&page.next_page_token))?;
            for branch in &page.heuristic_branches {
                write!(formatter, " heuristic {}", format_xid(&branch.xid))?;
            }
            page.branches.iter().try_for_each(|branch| write!(formatter, " {}", format_xid(&branch.xid)))
        }
        Response::GetBranch(branch) => write!(formatter, "{:?}", branch.state()),
        Response::Error(error) => {
            let (code, state, holder) = (error.code(), error.state(), format_xid(&error.blocking_xid));
            write!(formatter, "{code:?} state={state:?} blocking_xid={holder} {:?}", error.message)
        }
        other => write!(formatter, "{other:?}"),
    }
}

fn write_results(formatter: &mut Formatter<'_>, results: &[OperationResult]) -> fmt::Result {
    results.iter().try_for_each(|result| {
        write!(formatter, " [")?;
        result.value.iter().try_for_each(|value| write!(formatter, "{}", value.escape_ascii()))?;
        for row in &result.rows {
            write!(formatter, "{}={} ", row.key.escape_ascii(), row.value.escape_ascii())?;
        }
        result
            .resume_key
            .iter()
            .try_for_each(|key| write!(formatter, "resume_key={}", key.escape_ascii()))?;
        write!(formatter, "]")
    })
}

pub(super) fn format_value(value: Option<&[u8]>) -> String {
    value.map_or("absent".into(), |value| format!("\"{}\"", value.escape_ascii()))
}
