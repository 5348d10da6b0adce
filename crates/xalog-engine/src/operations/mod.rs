//! Runs the operations of one request under strict two-phase locking.

pub mod blockers;
mod escrow;
mod fields;
mod lock_wait;
mod log_order_scan;
mod pending_operations;
mod range_delete;
mod range_estimate;
mod restartable_read;
mod scan;
mod scan_locks;
mod scan_memory;
mod scan_plan;
mod scan_values;
mod snapshot_read;

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use xalog_index::{Entry, Generation, Key, MAX_PREFETCHED_KEY_COUNT};
use xalog_proto::{
    Add, Check, ErrorCode, FieldOperation, Get, KeySelection, Operation, OperationResult, field_operation,
    operation::Kind,
};

use crate::{
    admission::estimate_field_memory,
    format::{
        branch_id::BranchId,
        keys::{KeyRange, describe_key, to_row_key},
        records::ReplacedValue,
    },
    locks::{
        LockMode,
        contention::WaitParameters,
        fields::{Field, have_conflict},
    },
    node::Node,
    operations::{pending_operations::PendingOperations, scan_memory::ScanMemory},
    reads::{ReadPriority, RowRead},
    request_error::RequestError,
    state::{values::get_value_length, workspace::Workspace},
    tuning::{
        BRANCH_OVERHEAD, KEY_COPY_COUNT, LOCK_OVERHEAD, MAX_FIELD_COUNT, MIN_LARGE_READ_BYTES, YIELD_INTERVAL,
    },
};

/// The memory that a request takes until it is answered, without the values that it reads.
pub fn estimate_request_memory(operations: &[Operation]) -> usize {
    let get_selection_size = |keys: &Option<KeySelection>| {
        keys.as_ref().map_or(0, |keys| {
            size_of_val(keys) + keys.start_key.len() + keys.end_key.len() + keys.prefix.len()
        })
    };
    let get_size = |operation: &Operation| match &operation.kind {
        Some(Kind::Get(get)) => get.key.len() + size_of_val(&get.ranges[..]),
        Some(Kind::Put(put)) => put.key.len() + put.value.len(),
        Some(Kind::Delete(delete)) => delete.key.len(),
        Some(Kind::Add(add)) => add.key.len(),
        Some(Kind::Increment(increment)) => increment.key.len(),
        Some(Kind::Update(update)) => {
            let get_length = |field: &FieldOperation| match &field.kind {
                Some(field_operation::Kind::Check(check)) => check.expected_value.len(),
                _ => 0,
            };
            update.key.len()
                + size_of_val(&update.fields[..])
                + update.fields.iter().map(get_length).sum::<usize>()
        }
        Some(Kind::Check(check)) => check.key.len() + check.expected_value.as_ref().map_or(0, Vec::len),
        Some(Kind::Scan(scan)) => {
            let cursor_length = scan.log_order.as_ref().map_or(0, |request| request.cursor.len());
            scan.start_key.len() + scan.end_key.len() + cursor_length
        }
        Some(Kind::DeleteRange(delete)) => get_selection_size(&delete.keys),
        Some(Kind::EstimateRange(estimate)) => get_selection_size(&estimate.keys),
        None => 0,
    };
    let overhead = size_of::<Operation>() + size_of::<OperationResult>();
    BRANCH_OVERHEAD + operations.iter().map(|operation| get_size(operation) + overhead).sum::<usize>()
}

pub struct OperationExecutor<'a> {
    pub node: &'a Arc<Node>,
    pub owner: &'a BranchId,
    workspace: &'a Mutex<Workspace>,
    pub wait_parameters: WaitParameters,
    pub lock_deadline: Option<Instant>,
    /// The newest record whose effect the results reveal.
    pub durable_at: u64,
    pub response_bytes: usize,
    pub read_priority: ReadPriority,
    /// Memory that is charged to the workspace until the request ends.
    request_memory: usize,
    pending_operations: PendingOperations,
    scan_memory: ScanMemory<'a>,
    /// See [`restartable_read`].
    is_restartable: bool,
    stalled_wait: Option<restartable_read::StalledWait>,
    /// The ranges of the running `Get`, if the request is restartable.
    read_fields: Vec<Field>,
    /// The running wait requests no lock.
    is_observing: bool,
}

impl<'a> OperationExecutor<'a> {
    pub fn new(
        node: &'a Arc<Node>,
        owner: &'a BranchId,
        workspace: &'a Mutex<Workspace>,
        wait_parameters: WaitParameters,
        read_priority: ReadPriority,
    ) -> Self {
        Self {
            node,
            owner,
            workspace,
            wait_parameters,
            lock_deadline: None,
            durable_at: 0,
            response_bytes: 0,
            read_priority,
            request_memory: 0,
            pending_operations: PendingOperations::default(),
            scan_memory: ScanMemory::default(),
            is_restartable: false,
            stalled_wait: None,
            read_fields: Vec::new(),
            is_observing: false,
        }
    }

    /// After an error the workspace must be released.
    pub async fn run_operations(
        &mut self,
        operations: Vec<Operation>,
    ) -> Result<Vec<OperationResult>, RequestError> {
        self.pending_operations = PendingOperations::new(operations);
        let results = self.run_pending_operations().await;
        self.scan_memory = ScanMemory::default();
        results
    }

    async fn run_pending_operations(&mut self) -> Result<Vec<OperationResult>, RequestError> {
        let operation_count = self.pending_operations.get_remainder().len();
        {
            let mut workspace = self.lock_workspace()?;
            workspace.operation_count += operation_count;
            let limit = self.node.options.limits.max_branch_operation_count;
            RequestError::check_limit("branch operation count", workspace.operation_count, limit)?;
            self.request_memory = estimate_request_memory(self.pending_operations.get_remainder());
            self.charge_memory(&mut workspace, self.request_memory)?;
        }
        let mut results = Vec::with_capacity(operation_count);
        for index in 0..operation_count {
            if index > 0 && index % MAX_PREFETCHED_KEY_COUNT == 0 {
                self.node.prefetch_operations(None, self.pending_operations.get_remainder());
            }
            let operation = self.pending_operations.start_operation(self.is_restartable);
            if index % YIELD_INTERVAL == YIELD_INTERVAL - 1 {
                tokio::task::yield_now().await;
            }
            results.push(
                self.run_operation(operation).await.map_err(|refusal| refusal.with_operation_index(index))?,
            );
        }
        self.lock_workspace()?.memory.subtract_bytes(self.request_memory, &self.node.flow_control);
        Ok(results)
    }

    async fn run_operation(&mut self, operation: Operation) -> Result<OperationResult, RequestError> {
        if !matches!(operation.kind, Some(Kind::Scan(_))) {
            self.release_scan_memory()?;
        }
        let value = match operation
            .kind
            .ok_or_else(|| RequestError::from_invalid_argument("operation has no kind"))?
        {
            Kind::Update(update) => Box::pin(self.run_update(update)).await.map(|()| None)?,
            Kind::Get(get) if !get.ranges.is_empty() => return Box::pin(self.run_ranged_get(get)).await,
            Kind::Get(get) => return self.run_get(get).await,
            Kind::Put(put) => {
                RequestError::check_limit(
                    "value length",
                    put.value.len(),
                    self.node.options.limits.max_value_bytes,
                )?;
                // The request's charge for the value passes to the workspace.
                self.request_memory -= put.value.len();
                self.run_write(&put.key, Some(put.value)).await?
            }
            Kind::Delete(delete) => self.run_write(&delete.key, None).await?,
            Kind::Add(add) => Some(self.run_add(add).await?),
            Kind::Increment(increment) => Box::pin(self.run_increment(increment)).await.map(|()| None)?,
            Kind::Check(check) => self.run_check(check).await.map(|()| None)?,
            Kind::Scan(scan) => return Box::pin(self.run_scan(scan)).await,
            Kind::DeleteRange(delete) => return Box::pin(self.run_delete_range(*delete)).await,
            Kind::EstimateRange(estimate) => return Box::pin(self.run_estimate_range(*estimate)).await,
        };
        Ok(OperationResult { value, ..OperationResult::default() })
    }

    async fn run_ranged_get(&mut self, get: Get) -> Result<OperationResult, RequestError> {
        let (key, fields) = (self.check_key(&get.key)?, self.parse_ranges(&get.ranges)?);
        if self.is_restartable {
            self.read_fields = fields.clone();
        }
        let response_bytes = self.response_bytes;
        let mut result = self.read_value(&get, &fields).await?;
        // A snapshot's read has counted the whole value.
        self.response_bytes = response_bytes;
        self.read_fields.clear();
        result.value = result.value.map(|value| self.select_fields(&key, &value, &fields)).transpose()?;
        Ok(result)
    }

    async fn run_get(&mut self, get: Get) -> Result<OperationResult, RequestError> {
        let result = self.read_value(&get, &[]).await?;
        if get.snapshot_id == 0 {
            self.add_response_bytes(result.value.as_ref().map_or(0, Vec::len))?;
        }
        Ok(result)
    }

    /// Returns the whole value. Unless `fields` is empty, only they are as `get` requires.
    async fn read_value(&mut self, get: &Get, fields: &[Field]) -> Result<OperationResult, RequestError> {
        self.check_outside_branch("snapshot_id", get.snapshot_id != 0)?;
        if get.snapshot_id != 0 {
            return Box::pin(self.get_in_snapshot(get.snapshot_id, self.check_key(&get.key)?)).await;
        }
        let is_unlocked = get.read_committed || get.last_committed;
        if get.for_update && is_unlocked {
            return Err(RequestError::from_invalid_argument(
                "for_update excludes read_committed and last_committed",
            ));
        }
        self.check_outside_branch("last_committed", get.last_committed)?;
        if is_unlocked && !self.lock_workspace()?.reads_under_lock(&self.check_key(&get.key)?) {
            return Box::pin(self.read_without_lock(to_row_key(&get.key), fields, get.last_committed)).await;
        }
        let (mode, fields) = match get.for_update {
            true => (LockMode::Exclusive, &[][..]),
            false => (LockMode::for_read(fields), fields),
        };
        let (key, mode) = self.lock_fields(&get.key, mode, fields).await?;
        let value = match mode.has_fields() {
            true => Box::pin(self.read_fields(&key, mode, fields)).await?,
            false => self.read_key(&key, true).await?,
        };
        Ok(OperationResult { value, ..OperationResult::default() })
    }

    /// A branch could commit writes that depend on an outdated value.
    pub fn check_outside_branch(&self, field_name: &str, is_set: bool) -> Result<(), RequestError> {
        if is_set && self.owner.is_branch() {
            return Err(RequestError::from_invalid_argument(format!(
                "{field_name} is valid only in Read, not in a branch"
            )));
        }
        Ok(())
    }

    async fn read_without_lock(
        &mut self,
        key: Key,
        fields: &[Field],
        is_last_committed: bool,
    ) -> Result<OperationResult, RequestError> {
        let has_undecided_write =
            self.wait_for_key_writers(&key, fields, Instant::now(), is_last_committed).await?;
        let generation = self.node.state.index.get_generation();
        let (_, value) = self.read_committed_row(&key, true).await?;
        self.cover_repeated_lookups(generation);
        Ok(OperationResult { value, has_undecided_write, ..OperationResult::default() })
    }

    /// Ends a read without locks that began at `generation`. If a value's segment was removed meanwhile, the
    /// read looked its key up again and may have found a newer commit. A removal follows a new generation.
    pub fn cover_repeated_lookups(&mut self, generation: Generation) {
        if self.node.state.index.get_generation() != generation {
            self.durable_at = self.node.log.get_end_position().sequence;
        }
    }

    async fn run_write(
        &mut self,
        user_key: &[u8],
        value: Option<Vec<u8>>,
    ) -> Result<Option<Vec<u8>>, RequestError> {
        let key = self.lock_key(user_key, LockMode::Exclusive).await?;
        self.read_key(&key, false).await?;
        self.buffer_write(&key, value).map(|()| None)
    }

    async fn run_add(&mut self, add: Add) -> Result<Vec<u8>, RequestError> {
        let key = self.lock_key(&add.key, LockMode::Exclusive).await?;
        let mut value = self.read_key(&key, true).await?.unwrap_or_else(|| vec![0; 8]);
        let refuse = |reason: String| {
            let message = format!("cannot add to key {}: {reason}", describe_key(&key));
            RequestError::from_failed_condition(&add.key, None, message)
        };
        let length = value.len();
        let counter = value
            .first_chunk_mut::<8>()
            .ok_or_else(|| refuse(format!("its value has {length} bytes, fewer than 8")))?;
        let (current, delta) = (i64::from_be_bytes(*counter), add.delta);
        let sum =
            current.checked_add(delta).ok_or_else(|| refuse(format!("{current} + {delta} overflows")))?;
        if let Some(minimum) = add.minimum.filter(|minimum| sum < *minimum) {
            return Err(refuse(format!("{current} + {delta} is below minimum {minimum}")));
        }
        *counter = sum.to_be_bytes();
        self.charge_and_buffer_value(&key, value)?;
        Ok(sum.to_be_bytes().to_vec())
    }

    async fn run_check(&mut self, check: Check) -> Result<(), RequestError> {
        let key = self.lock_key(&check.key, LockMode::Shared).await?;
        let reason = match (self.read_key(&key, true).await?, check.expected_value) {
            (actual, expected) if actual == expected => return Ok(()),
            (None, _) => "is absent, but expected_value is set",
            (_, None) => "is present, but expected_value is unset",
            _ => "differs from expected_value",
        };
        Err(RequestError::from_failed_condition(
            &check.key,
            None,
            format!("key {} {reason}", describe_key(&key)),
        ))
    }

    /// Fails once the branch has been rolled back by another request or by its timeout.
    pub fn lock_workspace(&self) -> Result<MutexGuard<'a, Workspace>, RequestError> {
        let workspace = self.workspace.lock();
        if workspace.is_finished {
            return Err(RequestError::new(ErrorCode::AlreadyDecided, "the branch was rolled back"));
        }
        Ok(workspace)
    }

    pub fn charge_memory(&self, workspace: &mut Workspace, byte_count: usize) -> Result<(), RequestError> {
        workspace.memory.add_bytes(byte_count, &self.node.flow_control, &self.node.options.limits)
    }

    fn add_branch_bytes(&self, workspace: &mut Workspace, byte_count: usize) -> Result<(), RequestError> {
        workspace.byte_count += byte_count;
        RequestError::check_limit(
            "branch size in bytes",
            workspace.byte_count,
            self.node.options.limits.max_branch_bytes,
        )
    }

    pub fn charge_lock(&self, workspace: &mut Workspace, key_length: usize) -> Result<(), RequestError> {
        self.add_branch_bytes(workspace, key_length)?;
        self.charge_memory(workspace, KEY_COPY_COUNT * key_length + LOCK_OVERHEAD)
    }

    fn add_response_bytes(&mut self, byte_count: usize) -> Result<(), RequestError> {
        self.count_response_bytes(byte_count)?;
        self.charge_request_memory(byte_count)
    }

    fn count_response_bytes(&mut self, byte_count: usize) -> Result<(), RequestError> {
        self.response_bytes += byte_count;
        RequestError::check_limit(
            "response size in bytes",
            self.response_bytes,
            self.node.options.limits.max_branch_bytes,
        )
    }

    fn charge_request_memory(&mut self, byte_count: usize) -> Result<(), RequestError> {
        self.request_memory += byte_count;
        self.charge_memory(&mut *self.lock_workspace()?, byte_count)
    }

    /// The caller has charged the value's memory.
    pub fn buffer_write(&self, key: &Key, value: Option<Vec<u8>>) -> Result<(), RequestError> {
        let mut workspace = self.lock_workspace()?;
        if value.is_some() {
            workspace.exclude_from_scan_gaps(key);
        }
        let length = value.as_ref().map_or(0, Vec::len);
        let state = workspace.keys.get_mut(key).expect("the key is locked");
        let replaced_length = state.write.replace(value).flatten().map_or(0, |value| value.len());
        workspace.byte_count -= replaced_length;
        workspace.memory.subtract_bytes(replaced_length, &self.node.flow_control);
        self.add_branch_bytes(&mut workspace, length)
    }

    /// Returns the value that the branch sees at a locked key. Without `needs_value`, only records
    /// where the committed value is.
    pub async fn read_key(&mut self, key: &Key, needs_value: bool) -> Result<Option<Vec<u8>>, RequestError> {
        {
            let workspace = self.lock_workspace()?;
            let state = &workspace.keys[key];
            match (&state.write, state.committed) {
                (_, Some(_)) if !needs_value => return Ok(None),
                (Some(value), _) => return Ok(value.clone()),
                _ => {}
            }
        }
        let (entry, value) = self.read_committed_row(key, needs_value).await?;
        let committed = entry.and_then(|entry| ReplacedValue::from_value(entry.value));
        self.lock_workspace()?.keys.get_mut(key).expect("the key is locked").committed = Some(committed);
        Ok(value)
    }

    pub async fn read_committed_row(
        &mut self,
        key: &Key,
        needs_value: bool,
    ) -> Result<(Option<Entry>, Option<Vec<u8>>), RequestError> {
        let is_large = |entry: &Entry| get_value_length(*entry) >= MIN_LARGE_READ_BYTES;
        let row = RowRead {
            key: key.clone(),
            value_length_limit: if needs_value { MIN_LARGE_READ_BYTES } else { 0 },
        };
        let read = self.node.run_read_with_lookahead(
            &mut self.read_priority,
            move |node, mode| row.read_row(node, mode),
            || self.pending_operations.list_unread_rows(self.node, key),
        );
        let (entry, mut value) = read.await?;
        if let Some(entry) = entry.filter(|entry| needs_value && is_large(entry)) {
            let key = key.clone();
            let read = move |node: &Node, mode| node.get_value_reader().read_value(&key, entry, mode);
            value =
                Box::pin(self.node.run_value_read(&mut self.read_priority, get_value_length(entry), read))
                    .await?;
        }
        self.durable_at = self.durable_at.max(entry.map_or(0, |entry| entry.version));
        Ok((entry, value))
    }

    fn check_key(&self, user_key: &[u8]) -> Result<Key, RequestError> {
        RequestError::check_limit("key length", user_key.len(), self.node.options.limits.max_key_bytes)?;
        Ok(to_row_key(user_key))
    }

    /// The result's `start` may exceed its `end`, if the prefix lies outside the bounds.
    fn check_selection(&self, keys: &KeySelection) -> Result<KeyRange, RequestError> {
        // A resume key is one byte longer than the row before it.
        let max_length = self.node.options.limits.max_key_bytes + 1;
        RequestError::check_limit("start_key length", keys.start_key.len(), max_length)?;
        RequestError::check_limit("end_key length", keys.end_key.len(), max_length)?;
        RequestError::check_limit("prefix length", keys.prefix.len(), max_length)?;
        if !keys.end_key.is_empty() && keys.end_key < keys.start_key {
            let [start, end] = [&keys.start_key, &keys.end_key].map(|key| describe_key(&to_row_key(key)));
            return Err(RequestError::from_invalid_argument(format!(
                "end_key {end} is below start_key {start}"
            )));
        }
        let (start_key, end_key) = keys.compute_bounds();
        Ok(KeyRange::from_user_keys(&start_key, &end_key))
    }

    /// `mode` locks the whole row.
    pub async fn lock_key(&mut self, user_key: &[u8], mode: LockMode) -> Result<Key, RequestError> {
        Ok(self.lock_fields(user_key, mode, &[]).await?.0)
    }

    /// Returns the key and the branch's mode. That locks the whole row if the branch's own fields conflict, or are too many.
    pub async fn lock_fields(
        &mut self,
        user_key: &[u8],
        mut mode: LockMode,
        fields: &[Field],
    ) -> Result<(Key, LockMode), RequestError> {
        let key = self.check_key(user_key)?;
        let mut new_fields = Vec::new();
        let (acquisition, held_mode) = {
            let mut workspace = self.lock_workspace()?;
            let held_mode = workspace.keys.get(&key).map(|state| state.mode);
            mode = held_mode.map_or(mode, |held_mode| held_mode.combine_with(mode));
            if mode.has_fields() {
                let held_fields = workspace.field_locks.get(&key).map_or(&[][..], Vec::as_slice);
                new_fields.extend(fields.iter().filter(|field| !held_fields.contains(field)));
                new_fields.sort_unstable();
                new_fields.dedup();
                if have_conflict(&new_fields, &new_fields)
                    || have_conflict(&new_fields, held_fields)
                    || held_fields.len() + new_fields.len() > MAX_FIELD_COUNT
                {
                    (mode, new_fields) = (mode.combine_with(LockMode::Shared), Vec::new());
                }
            }
            match held_mode {
                Some(held_mode) if held_mode == mode && new_fields.is_empty() => return Ok((key, mode)),
                Some(_) => {}
                None => self.charge_lock(&mut workspace, user_key.len())?,
            }
            if mode.has_fields() {
                self.charge_memory(&mut workspace, estimate_field_memory(&new_fields))?;
                workspace.field_locks.entry(key.clone()).or_default().extend(&new_fields);
            }
            workspace.keys.entry(key.clone()).or_default().mode = mode;
            (
                self.node.locks.acquire_fields(&key, self.owner, mode, &new_fields, self.get_wait_limit()),
                held_mode,
            )
        };
        self.wait_for_lock(&key, mode, &new_fields, acquisition).await?;
        if held_mode.is_some_and(LockMode::has_fields) && !mode.has_fields() {
            self.convert_field_locks(&key)?;
        }
        Ok((key, mode))
    }
}
