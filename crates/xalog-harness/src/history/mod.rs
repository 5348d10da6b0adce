//! What clients sent to the nodes and received from them, and the checker of that record.
//!
//! A history file is a sequence of length-delimited [`Event`] messages. Their order is a total order
//! that is consistent with real time: a request is recorded before the node can receive it, and a
//! response after the node has sent it. An event's index is therefore the only clock that the
//! checker needs.

pub mod checker;
mod display;
mod recorder;

use std::{fs, path::Path};

use anyhow::{Context, Result, bail};
use prost::Message;
use xalog_proto::{MultiplexRequest, MultiplexResponse, Request, Response};

pub use recorder::Recorder;

/// The index of an event in its history.
pub type Time = usize;

/// The time of something that did not happen.
pub const NEVER: Time = Time::MAX;

#[derive(Clone, PartialEq, Message)]
pub struct Event {
    /// For comparison with the nodes' logs. The checker ignores it.
    #[prost(uint64, tag = "1")]
    pub unix_microseconds: u64,
    #[prost(uint32, tag = "2")]
    pub node: u32,
    /// The `Multiplex` stream that carried a request. Unique in the history.
    #[prost(uint64, tag = "10")]
    pub stream: u64,
    #[prost(oneof = "EventKind", tags = "3, 4, 5, 6, 7, 8, 9")]
    pub kind: Option<EventKind>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum EventKind {
    /// `request_id` is the number of earlier requests in the history.
    #[prost(message, tag = "3")]
    Request(MultiplexRequest),
    #[prost(message, tag = "4")]
    Response(MultiplexResponse),
    #[prost(message, tag = "5")]
    Result(TransactionResult),
    /// The node's process has ended, and the next one has not started.
    #[prost(message, tag = "6")]
    NodeStopped(()),
    /// From here on nothing writes, nothing should be in doubt, and every key is read.
    #[prost(message, tag = "7")]
    AuditStarted(()),
    /// A violation that messages cannot show, such as a process that exited by itself.
    #[prost(string, tag = "8")]
    Failure(String),
    /// The start or end of a fault. The checker ignores it: no fault excuses a wrong answer.
    #[prost(string, tag = "9")]
    Note(String),
}

/// The outcome that a coordinator reported to its application.
#[derive(Clone, PartialEq, Message)]
pub struct TransactionResult {
    #[prost(int32, tag = "1")]
    pub format_id: i32,
    #[prost(bytes = "vec", tag = "2")]
    pub global_transaction_id: Vec<u8>,
    #[prost(bool, tag = "3")]
    pub is_committed: bool,
    /// The nodes on which the application wrote.
    #[prost(uint32, repeated, tag = "4")]
    pub written_nodes: Vec<u32>,
}

/// One request and its response. The request took effect, if at all, between the two times.
pub struct Exchange {
    pub node: u32,
    pub stream: u64,
    pub request: Request,
    pub sent_at: Time,
    pub response: Option<Response>,
    pub received_at: Time,
}

#[derive(Default)]
pub struct History {
    /// In the order of `sent_at`.
    pub exchanges: Vec<Exchange>,
    pub results: Vec<(Time, TransactionResult)>,
    /// The time and the node of each [`EventKind::NodeStopped`].
    pub node_stops: Vec<(Time, u32)>,
    pub audit_started_at: Option<Time>,
    pub failures: Vec<(Time, String)>,
    event_count: usize,
}

impl History {
    pub fn load(path: &Path) -> Result<Self> {
        let mut history = Self::default();
        read_events(path, |_, event| history.append(event))?;
        Ok(history)
    }

    pub fn append(&mut self, event: Event) -> Result<()> {
        let (time, node) = (self.event_count, event.node);
        self.event_count += 1;
        match event.kind {
            Some(EventKind::Request(MultiplexRequest { request: Some(request), .. })) => {
                self.exchanges.push(Exchange {
                    node,
                    stream: event.stream,
                    request,
                    sent_at: time,
                    response: None,
                    received_at: NEVER,
                });
            }
            Some(EventKind::Response(MultiplexResponse { request_id, response, .. })) => {
                match (self.exchanges.get_mut(request_id as usize), response) {
                    (Some(exchange), Some(response)) if exchange.response.is_none() => {
                        (exchange.response, exchange.received_at) = (Some(response), time);
                    }
                    _ => {
                        let message = format!("empty, repeated or unrequested response to {request_id}");
                        self.failures.push((time, message));
                    }
                }
            }
            Some(EventKind::Result(result)) => self.results.push((time, result)),
            Some(EventKind::NodeStopped(())) => self.node_stops.push((time, node)),
            Some(EventKind::AuditStarted(())) => self.audit_started_at = Some(time),
            Some(EventKind::Failure(message)) => self.failures.push((time, message)),
            Some(EventKind::Note(_)) => {}
            Some(EventKind::Request(_)) | None => bail!("event {time} is empty"),
        }
        Ok(())
    }
}

pub fn read_events(path: &Path, mut visit_event: impl FnMut(Time, Event) -> Result<()>) -> Result<()> {
    let content = fs::read(path).with_context(|| format!("cannot read the history {path:?}"))?;
    let mut remainder = &content[..];
    let mut time = 0;
    while !remainder.is_empty() {
        let offset = content.len() - remainder.len();
        let event = Event::decode_length_delimited(&mut remainder)
            .with_context(|| format!("{path:?} has no valid history event at offset {offset}"))?;
        visit_event(time, event)?;
        time += 1;
    }
    Ok(())
}
