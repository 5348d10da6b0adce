//! An engine on the simulated disk, with one method for each request.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::{path::Path, sync::Arc};

use xalog_engine::{Engine, EngineOptions, RecoveryProgress, create_store};
use xalog_platform::{
    scheduler::Scheduler, simulated_disk::SimulatedDisk, simulated_scheduler::SimulatedScheduler,
};
use xalog_proto::{operation::Kind, *};

pub const DATA_DIRECTORY: &str = "/data";

pub fn to_xid(name: &str) -> Option<Xid> {
    Some(Xid { format_id: 1, global_transaction_id: name.into(), branch_qualifier: Vec::new() })
}

/// A client that issues ordered IDs.
pub struct Owner {
    pub start_time_ms: u64,
    pub random_bits: u128,
}

impl Owner {
    pub fn create_xid(&self, sequence: u64) -> Option<Xid> {
        let parts =
            [&self.start_time_ms.to_be_bytes()[..], &self.random_bits.to_be_bytes(), &sequence.to_be_bytes()];
        Some(Xid { format_id: ORDERED_FORMAT_ID, global_transaction_id: parts.concat(), ..Xid::default() })
    }
}

pub fn get(key: &str) -> Operation {
    Operation { kind: Some(Kind::Get(Get { key: key.into(), ..Get::default() })) }
}

pub fn get_committed(key: &str) -> Operation {
    Operation { kind: Some(Kind::Get(Get { key: key.into(), read_committed: true, ..Get::default() })) }
}

/// The counter may not fall below zero.
pub fn increment(key: &str, delta: i64) -> Operation {
    Operation {
        kind: Some(Kind::Increment(Increment { key: key.into(), delta, minimum: Some(0), maximum: None })),
    }
}

pub fn update(key: &str, fields: impl IntoIterator<Item = field_operation::Kind>) -> Operation {
    let fields = fields.into_iter().map(|kind| FieldOperation { kind: Some(kind) }).collect();
    Operation { kind: Some(Kind::Update(Update { key: key.into(), fields })) }
}

/// The field may not fall below zero.
pub fn add_field(offset: u32, delta: i64) -> field_operation::Kind {
    field_operation::Kind::Add(FieldAdd { offset, delta, minimum: Some(0), maximum: None })
}

pub fn check_field(offset: u32, expected: i64) -> field_operation::Kind {
    field_operation::Kind::Check(FieldCheck { offset, expected_value: expected.to_be_bytes().into() })
}

pub fn encode_fields(fields: &[i64]) -> Vec<u8> {
    fields.iter().flat_map(|field| field.to_be_bytes()).collect()
}

pub fn put(key: &str, value: impl Into<Vec<u8>>) -> Operation {
    Operation { kind: Some(Kind::Put(Put { key: key.into(), value: value.into() })) }
}

pub fn delete(key: &str) -> Operation {
    Operation { kind: Some(Kind::Delete(Delete { key: key.into() })) }
}

pub fn scan(start_key: &str, end_key: &str, limit: u32) -> Operation {
    build_scan(start_key, end_key, limit, false)
}

pub fn build_scan(start_key: &str, end_key: &str, limit: u32, reverse: bool) -> Operation {
    let scan =
        Scan { start_key: start_key.into(), end_key: end_key.into(), limit, reverse, ..Scan::default() };
    Operation { kind: Some(Kind::Scan(scan)) }
}

pub fn get_code<T: std::fmt::Debug>(result: Result<T, Error>) -> ErrorCode {
    result.unwrap_err().code()
}

pub fn get_small_options() -> EngineOptions {
    EngineOptions {
        segment_size: 64 << 10,
        index_table_size: 32 << 10,
        cache_size: 1 << 20,
        rebuild_memory_bytes: 256 << 10,
        max_uptime_step: std::time::Duration::MAX,
        ..EngineOptions::default()
    }
}

pub fn delete_index(disk: &SimulatedDisk) {
    disk.list_files("/data/index").iter().for_each(|path| disk.delete_file(path));
}

macro_rules! call {
    ($node:expr, $variant:ident, $request:expr) => {
        match $node.engine.handle_durably(Request::$variant($request), &"test".into()).await.unwrap() {
            Response::$variant(response) => Ok(response),
            Response::Error(error) => Err(error),
            other => panic!("unexpected response {other:?}"),
        }
    };
}

#[derive(Clone)]
pub struct TestNode {
    pub engine: Engine,
    pub disk: Arc<SimulatedDisk>,
    pub scheduler: Arc<SimulatedScheduler>,
    options: EngineOptions,
}

impl TestNode {
    pub fn create(options: EngineOptions) -> Self {
        Self::create_with_seed(options, 1)
    }

    /// `seed` determines the store ID.
    pub fn create_with_seed(options: EngineOptions, seed: u64) -> Self {
        let disk = Arc::new(SimulatedDisk::new(1));
        create_store(&SimulatedScheduler::new(seed).create_environment(&disk), Path::new(DATA_DIRECTORY))
            .unwrap();
        Self::open(disk, options)
    }

    pub fn open(disk: Arc<SimulatedDisk>, options: EngineOptions) -> Self {
        let scheduler = SimulatedScheduler::new(disk.get_crash_count());
        Self::open_with_scheduler(disk, options, scheduler)
    }

    /// The wall clock continues from its current value plus `step_ms`.
    pub async fn restart_with_clock_step(self, step_ms: i64) -> Self {
        self.disk.lose_power();
        self.engine.close().await;
        let scheduler = SimulatedScheduler::new(self.disk.get_crash_count());
        scheduler
            .adjust_unix_time(self.scheduler.get_unix_time_ms() + step_ms - scheduler.get_unix_time_ms());
        Self::open_with_scheduler(self.disk, self.options, scheduler)
    }

    fn open_with_scheduler(
        disk: Arc<SimulatedDisk>,
        options: EngineOptions,
        scheduler: Arc<SimulatedScheduler>,
    ) -> Self {
        let environment = scheduler.create_environment(&disk);
        let engine = Engine::open(
            environment,
            Path::new(DATA_DIRECTORY),
            options.clone(),
            &RecoveryProgress::default(),
        )
        .unwrap();
        Self { engine, disk, scheduler, options }
    }

    pub async fn lose_power(self) -> Self {
        self.disk.lose_power();
        self.engine.close().await;
        Self::open(self.disk, self.options)
    }

    /// Restarts with everything but `log/` deleted.
    pub async fn rebuild(self) -> Self {
        self.disk.lose_power();
        self.engine.close().await;
        delete_index(&self.disk);
        let node = Self::open(self.disk, self.options);
        assert!(node.engine.get_status().recovery.was_rebuilt);
        node
    }

    pub async fn execute(&self, request: ExecuteRequest) -> Result<ExecuteResponse, Error> {
        call!(self, Execute, request)
    }

    /// Starts a branch that does not wait for locks.
    pub async fn start(
        &self,
        name: &str,
        operations: Vec<Operation>,
        completion: Completion,
    ) -> Result<ExecuteResponse, Error> {
        self.start_waiting(name, operations, completion, 0).await
    }

    pub async fn start_waiting(
        &self,
        name: &str,
        operations: Vec<Operation>,
        completion: Completion,
        lock_timeout_ms: u32,
    ) -> Result<ExecuteResponse, Error> {
        let (completion, lock_timeout_ms) = (completion.into(), Some(lock_timeout_ms));
        self.execute(ExecuteRequest {
            xid: to_xid(name),
            operations,
            completion,
            lock_timeout_ms,
            ..Default::default()
        })
        .await
    }

    pub async fn prepare(&self, name: &str, branch_token: &[u8]) -> Result<BranchState, Error> {
        let request =
            PrepareRequest { xid: to_xid(name), branch_token: branch_token.into(), ..Default::default() };
        self.send_prepare(request).await
    }

    pub async fn send_prepare(&self, request: PrepareRequest) -> Result<BranchState, Error> {
        call!(self, Prepare, request).map(|response| response.state())
    }

    pub async fn get_state(&self, xid: Option<Xid>) -> Result<BranchState, ErrorCode> {
        call!(self, GetBranch, GetBranchRequest { xid })
            .map(|branch| branch.state())
            .map_err(|error| error.code())
    }

    /// Its clock is `clock_offset_ms` ahead of the node's.
    pub fn create_owner(&self, clock_offset_ms: i64) -> Owner {
        Owner { start_time_ms: (self.scheduler.get_unix_time_ms() + clock_offset_ms) as u64, random_bits: 0 }
    }

    /// Starts a branch that writes a key that no other XID does.
    pub async fn write_own_key(
        &self,
        xid: Option<Xid>,
        completion: Completion,
    ) -> Result<ExecuteResponse, Error> {
        let operations = vec![put(&xid.as_ref().unwrap().to_string(), "value")];
        self.execute(ExecuteRequest { xid, operations, completion: completion.into(), ..Default::default() })
            .await
    }

    pub async fn send_commit(&self, xid: Option<Xid>) -> Result<CommitResponse, Error> {
        call!(self, Commit, CommitRequest { xid, ..Default::default() })
    }

    pub async fn commit(&self, name: &str) -> Result<CommitResponse, Error> {
        self.send_commit(to_xid(name)).await
    }

    pub async fn roll_back(
        &self,
        name: &str,
        heuristic_reason: Option<&str>,
    ) -> Result<RollbackResponse, Error> {
        call!(
            self,
            Rollback,
            RollbackRequest {
                xid: to_xid(name),
                heuristic_reason: heuristic_reason.map(Into::into),
                ..Default::default()
            }
        )
    }

    pub async fn send_rollback(&self, request: RollbackRequest) -> Result<RollbackResponse, Error> {
        call!(self, Rollback, request)
    }

    pub async fn send_recover(&self, request: RecoverRequest) -> RecoverResponse {
        call!(self, Recover, request).unwrap()
    }

    pub async fn forget(&self, name: &str) -> Result<ForgetResponse, Error> {
        call!(self, Forget, ForgetRequest { xid: to_xid(name) })
    }

    pub async fn release(&self, start_id: &str, end_id: &str) -> Result<ReleaseOutcomesResponse, Error> {
        self.release_xids(to_xid(start_id), to_xid(end_id)).await
    }

    pub async fn release_xids(
        &self,
        start: Option<Xid>,
        end: Option<Xid>,
    ) -> Result<ReleaseOutcomesResponse, Error> {
        let Xid { format_id, global_transaction_id: start_id, .. } = start.unwrap();
        let end_id = end.unwrap().global_transaction_id;
        call!(
            self,
            ReleaseOutcomes,
            ReleaseOutcomesRequest { format_id, start_id, end_id, ..Default::default() }
        )
    }

    pub async fn recover(&self, page_size: u32, page_token: Vec<u8>) -> RecoverResponse {
        call!(self, Recover, RecoverRequest { page_size, page_token, filter: None }).unwrap()
    }

    pub async fn get_store_info(&self, known_point: Option<HistoryPoint>) -> Result<HistoryPoint, Error> {
        call!(self, GetStoreInfo, GetStoreInfoRequest { known_point, ..Default::default() })
            .map(|response| response.point.unwrap())
    }

    pub async fn read(&self, operation: Operation) -> Result<OperationResult, Error> {
        call!(self, Read, ReadRequest { operations: vec![operation], lock_timeout_ms: Some(0) })
            .map(|mut response| response.results.remove(0))
    }

    pub async fn read_value(&self, key: &str) -> Option<Vec<u8>> {
        self.read(get(key)).await.unwrap().value
    }

    pub async fn read_counter(&self, key: &str) -> i64 {
        i64::from_be_bytes(self.read_value(key).await.unwrap().try_into().unwrap())
    }

    /// Overwrites ten unrelated keys with about `byte_count` bytes, and releases the outcomes.
    pub async fn overwrite_other_keys(&self, round: u32, byte_count: usize) {
        for index in 0..byte_count / 8000 {
            let operation = put(&format!("~{}", index % 10), vec![index as u8; 8000]);
            self.start(&format!("~{round:03}/{index:06}"), vec![operation], Completion::Commit)
                .await
                .unwrap();
        }
        self.release(&format!("~{round:03}"), &format!("~{:03}", round + 1)).await.unwrap();
    }
}
