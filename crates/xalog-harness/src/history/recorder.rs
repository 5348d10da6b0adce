//! Appends events to a history file, from any thread.

use std::{
    fs::File,
    hash::{DefaultHasher, Hasher},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use prost::Message;
use xalog_proto::{MultiplexRequest, MultiplexResponse, Request, Response, operation::Kind};

use super::{Event, EventKind, History};

/// A value is recorded as its first `VALUE_PREFIX_BYTES` bytes and a 64-bit hash of all of it, if that is shorter.
const VALUE_PREFIX_BYTES: usize = 16;

pub struct Recorder {
    path: PathBuf,
    state: Mutex<State>,
}

struct State {
    file: BufWriter<File>,
    request_count: u64,
    write_result: io::Result<()>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create the history {path:?}"))?;
        let file = BufWriter::with_capacity(1 << 20, file);
        Ok(Self { path: path.into(), state: State { file, request_count: 0, write_result: Ok(()) }.into() })
    }

    /// Call it before the request is sent. Returns the ID for [`record_response`](Self::record_response).
    pub fn record_request(&self, node: usize, stream: u64, request: &Request) -> u64 {
        let mut request = request.clone();
        if let Request::Execute(execute) = &mut request {
            for operation in &mut execute.operations {
                match &mut operation.kind {
                    Some(Kind::Put(put)) => abbreviate_value(&mut put.value),
                    Some(Kind::Check(check)) => check.expected_value.iter_mut().for_each(abbreviate_value),
                    _ => {}
                }
            }
        }
        let mut state = self.state.lock();
        let request_id = state.request_count;
        state.request_count += 1;
        state.write_event(
            node,
            stream,
            EventKind::Request(MultiplexRequest { request_id, request: Some(request) }),
        );
        request_id
    }

    pub fn record_response(&self, node: usize, response: &MultiplexResponse) {
        let mut response = response.clone();
        let results = match &mut response.response {
            Some(Response::Execute(execute)) => &mut execute.results[..],
            Some(Response::Read(read)) => &mut read.results,
            _ => &mut [],
        };
        for result in results {
            result.value.iter_mut().for_each(abbreviate_value);
            for row in &mut result.rows {
                let mut value = row.value.to_vec();
                abbreviate_value(&mut value);
                row.value = value.into();
            }
        }
        self.record_node_event(node, EventKind::Response(response));
    }

    pub fn record_node_event(&self, node: usize, kind: EventKind) {
        self.state.lock().write_event(node, 0, kind);
    }

    pub fn record_event(&self, kind: EventKind) {
        self.record_node_event(0, kind);
    }

    /// Returns the events so far. Holds the lock, so that the file ends with a whole event.
    pub fn load_history(&self) -> Result<History> {
        let mut state = self.state.lock();
        state.file.flush().with_context(|| format!("cannot write the history {:?}", self.path))?;
        History::load(&self.path)
    }

    /// Fails if any event could not be written.
    pub fn flush(&self) -> Result<()> {
        let state = &mut *self.state.lock();
        std::mem::replace(&mut state.write_result, Ok(()))
            .and_then(|()| state.file.flush())
            .with_context(|| format!("cannot write the history {:?}", self.path))
    }
}

impl State {
    fn write_event(&mut self, node: usize, stream: u64, kind: EventKind) {
        let unix_microseconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let event = Event { unix_microseconds, node: node as u32, stream, kind: Some(kind) };
        if self.write_result.is_ok() {
            self.write_result = self.file.write_all(&event.encode_length_delimited_to_vec());
        }
    }
}

fn abbreviate_value(value: &mut Vec<u8>) {
    if value.len() > VALUE_PREFIX_BYTES + size_of::<u64>() {
        let mut hasher = DefaultHasher::new();
        hasher.write(value);
        value.truncate(VALUE_PREFIX_BYTES);
        value.extend(hasher.finish().to_be_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abbreviated_values_differ_when_only_the_last_byte_does() {
        let (mut first, mut second) = (vec![7; 1000], vec![7; 1000]);
        second[999] = 8;
        abbreviate_value(&mut first);
        abbreviate_value(&mut second);
        assert_eq!(first.len(), VALUE_PREFIX_BYTES + 8);
        assert_ne!(first, second);
    }
}
