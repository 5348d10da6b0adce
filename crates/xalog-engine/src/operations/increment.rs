//! The `Increment` operation. [`crate::locks::escrow`] has its rules.

use xalog_index::Key;
use xalog_proto::{ErrorCode, Increment};

use crate::{
    format::{
        keys::{describe_key, to_user_key},
        records::{ReplacedValue, get_counter_write_size},
    },
    locks::{
        LockMode,
        escrow::{COUNTER_LENGTH, CommittedValue, Reservation, ReserveError},
    },
    operations::OperationExecutor,
    request_error::RequestError,
    state::{values::parse_counter, workspace::EscrowHold},
    tuning::{COUNTER_OVERHEAD, MAX_COUNTER_WRITE_BYTES},
};

fn refuse_increment(key: &Key, increment: Reservation) -> RequestError {
    let message = format!(
        "cannot increment key {} by {}: the sum would be outside minimum {} and maximum {}",
        describe_key(key),
        increment.delta,
        increment.minimum.unwrap_or(i64::MIN),
        increment.maximum.unwrap_or(i64::MAX),
    );
    RequestError::from_failed_condition(to_user_key(key), None, message)
}

impl OperationExecutor<'_> {
    pub async fn run_increment(&mut self, increment: Increment) -> Result<(), RequestError> {
        let Increment { key, delta, minimum, maximum } = increment;
        if let Some((minimum, maximum)) = minimum.zip(maximum).filter(|(minimum, maximum)| minimum > maximum)
        {
            return Err(RequestError::from_invalid_argument(format!(
                "minimum {minimum} exceeds maximum {maximum}"
            )));
        }
        let increment = Reservation { delta: delta.into(), minimum, maximum };
        let key = self.lock_key(&key, LockMode::Escrow).await?;
        if self.lock_workspace()?.keys[&key].mode == LockMode::Escrow {
            self.add_escrow_hold(&key)?;
            return self.reserve_increment(&key, increment).await;
        }
        let value = parse_counter(&key, self.read_key(&key, true).await?)
            .map_err(RequestError::from_invalid_argument)?;
        self.buffer_counter(&key, increment.add_to(value).ok_or_else(|| refuse_increment(&key, increment))?)
    }

    /// Adds the counter of `key`, on which the branch has an escrow lock, to the workspace.
    fn add_escrow_hold(&self, key: &Key) -> Result<(), RequestError> {
        let mut workspace = self.lock_workspace()?;
        if workspace.escrow_holds.contains_key(key) {
            return Ok(());
        }
        workspace.counter_write_bytes += get_counter_write_size(key);
        RequestError::check_limit(
            "size of the branch's counters in bytes",
            workspace.counter_write_bytes,
            MAX_COUNTER_WRITE_BYTES,
        )?;
        self.charge_memory(&mut workspace, COUNTER_OVERHEAD)?;
        workspace.exclude_from_scan_gaps(key);
        let counter = self.node.locks.get_counter(key);
        workspace.escrow_holds.insert(key.clone(), EscrowHold { counter, reservation: None });
        Ok(())
    }

    async fn read_counter(&mut self, key: &Key) -> Result<CommittedValue, RequestError> {
        let (entry, value) = self.read_committed_row(key, true).await?;
        Ok(CommittedValue {
            value: parse_counter(key, value).map_err(RequestError::from_invalid_argument)?,
            version: entry.map_or(0, |entry| entry.version),
            location: entry.and_then(|entry| ReplacedValue::from_value(entry.value)),
        })
    }

    async fn reserve_increment(&mut self, key: &Key, increment: Reservation) -> Result<(), RequestError> {
        let mut stored_value = None;
        loop {
            let release = 'reservation: {
                let mut workspace = self.lock_workspace()?;
                let hold = workspace.escrow_holds.get_mut(key).expect("the hold was added");
                let mut counter = hold.counter.lock();
                // Another holder can have committed since the read only after it has set the value itself.
                counter.committed = counter.committed.or(stored_value);
                let Some(committed) = counter.committed else { break 'reservation None };
                if committed.is_damaged() {
                    let message = format!("checksum mismatch in the value of key {}", describe_key(key));
                    return Err(RequestError::new(ErrorCode::DataCorrupted, message));
                }
                match counter.reserve_increment(hold.reservation, increment) {
                    Ok(reservation) => {
                        hold.reservation = Some(reservation);
                        self.durable_at = self.durable_at.max(counter.get_revealed_sequence());
                        return Ok(());
                    }
                    Err(ReserveError::Unsatisfiable) => return Err(refuse_increment(key, increment)),
                    Err(ReserveError::Undecided) => {
                        let is_unlimited = self.get_wait_limit().max_exclusive_count == usize::MAX;
                        // A holder releases its reservation before its lock, so it is found while the counter is locked.
                        let holder = self.node.locks.find_blocker(key, self.owner, LockMode::Escrow);
                        let holder = holder.expect("another holder has a reservation");
                        Some((
                            self.may_wait().then(|| counter.subscribe_to_release(is_unlimited)).flatten(),
                            holder,
                        ))
                    }
                }
            };
            let Some((release, holder)) = release else {
                stored_value = Some(self.read_counter(key).await?);
                continue;
            };
            let Some(release) = release else {
                return Err(self.refuse_lock_conflict(self.create_blocker(key, holder), LockMode::Escrow));
            };
            self.node.counters.add_escrow_wait();
            let request = self.create_lock_request(key, LockMode::Escrow);
            if let Err(blocker) = request.trace_wait(holder, self.wait_for_holders(key, release)).await {
                drop(self.lock_workspace()?);
                return Err(self.refuse_lock_conflict(blocker, LockMode::Escrow));
            }
        }
    }

    /// Turns the branch's increments of `key`, if any, into a write. It has just locked `key` exclusively.
    pub fn convert_increments(&mut self, key: &Key) -> Result<(), RequestError> {
        let Some(hold) = self.lock_workspace()?.escrow_holds.remove(key) else { return Ok(()) };
        // The lock table has dropped the counter, so nobody else can reach the reservation.
        let committed = hold.counter.lock().get_committed();
        self.durable_at = self.durable_at.max(committed.version);
        // The write must name the value that it replaces, and no later read of the key looks that up.
        self.lock_workspace()?.keys.get_mut(key).expect("the key is locked").committed =
            Some(committed.location);
        self.buffer_counter(
            key,
            hold.get_reservation().add_to(committed.value).expect("the reservation was granted"),
        )
    }

    fn buffer_counter(&self, key: &Key, value: i64) -> Result<(), RequestError> {
        self.charge_memory(&mut *self.lock_workspace()?, COUNTER_LENGTH as usize)?;
        self.buffer_write(key, Some(value.to_be_bytes().into()))
    }
}
