//! Adds under an escrow lock, for `Increment` and `Update`. [`crate::locks::escrow`] has their rules.

use xalog_index::Key;
use xalog_proto::{ErrorCode, Increment};

use crate::{
    format::{
        keys::{describe_key, to_user_key},
        records::{ReplacedValue, get_merged_write_size},
    },
    locks::{
        LockMode,
        escrow::{CommittedRow, Reservation, ReserveError, ReservedAdd, SharedRow},
        fields::Field,
    },
    operations::OperationExecutor,
    request_error::RequestError,
    state::{values::parse_counter, workspace::EscrowHold},
    tuning::MAX_MERGED_WRITE_BYTES,
};

pub fn parse_reservation(
    delta: i64,
    minimum: Option<i64>,
    maximum: Option<i64>,
) -> Result<Reservation, RequestError> {
    match minimum.zip(maximum).filter(|(minimum, maximum)| minimum > maximum) {
        Some((minimum, maximum)) => {
            Err(RequestError::from_invalid_argument(format!("minimum {minimum} exceeds maximum {maximum}")))
        }
        None => Ok(Reservation { delta: delta.into(), minimum, maximum }),
    }
}

/// `field_index` is `None` for an `Increment`.
pub fn refuse_add(key: &Key, field_index: Option<usize>, add: ReservedAdd) -> RequestError {
    let (ReservedAdd { offset, reservation }, name) = (add, describe_key(key));
    let action = match field_index {
        Some(_) => format!("add {} at offset {offset} of key {name}", reservation.delta),
        None => format!("increment key {name} by {}", reservation.delta),
    };
    let message = format!(
        "cannot {action}: the sum would be outside minimum {} and maximum {}",
        reservation.minimum.unwrap_or(i64::MIN),
        reservation.maximum.unwrap_or(i64::MAX),
    );
    RequestError::from_failed_condition(to_user_key(key), field_index, message)
}

pub fn get_intact_value<'a>(key: &Key, committed: &'a CommittedRow) -> Result<&'a [u8], RequestError> {
    committed.value.as_deref().ok_or_else(|| {
        let message = format!("checksum mismatch in the value of key {}", describe_key(key));
        RequestError::new(ErrorCode::DataCorrupted, message)
    })
}

fn check_counter(key: &Key, value: Option<Vec<u8>>) -> Result<Vec<u8>, RequestError> {
    Ok(parse_counter(key, value).map_err(RequestError::from_invalid_argument)?.to_be_bytes().into())
}

impl OperationExecutor<'_> {
    pub async fn run_increment(&mut self, increment: Increment) -> Result<(), RequestError> {
        let Increment { key, delta, minimum, maximum } = increment;
        let add = ReservedAdd { offset: 0, reservation: parse_reservation(delta, minimum, maximum)? };
        let (key, mode) = self.lock_fields(&key, LockMode::Escrow, &[Field::COUNTER]).await?;
        if mode == LockMode::Escrow {
            self.add_escrow_hold(&key, check_counter).await?;
            return self.reserve_add(&key, None, add).await;
        }
        let mut value = check_counter(&key, self.read_key(&key, true).await?)?;
        if !add.apply_to(&mut value) {
            return Err(refuse_add(&key, None, add));
        }
        self.charge_and_buffer_value(&key, value)
    }

    /// Adds the row of `key`, on which the branch has an escrow lock, to the workspace, and returns it loaded. The holder
    /// that loads it passes its value through `check_value`.
    pub async fn add_escrow_hold(
        &mut self,
        key: &Key,
        check_value: impl Fn(&Key, Option<Vec<u8>>) -> Result<Vec<u8>, RequestError>,
    ) -> Result<SharedRow, RequestError> {
        let row = {
            let workspace = self.lock_workspace()?;
            if let Some(hold) = workspace.escrow_holds.get(key) {
                return Ok(hold.row.clone());
            }
            self.node.locks.get_escrow_row(key).expect("the key has an escrow lock")
        };
        let value_length = loop {
            if let Some(committed) = row.lock().get_committed() {
                break get_intact_value(key, committed)?.len();
            }
            let (entry, value) = self.read_committed_row(key, true).await?;
            let stored = CommittedRow {
                value: Some(check_value(key, value)?),
                version: entry.map_or(0, |entry| entry.version),
                location: entry.and_then(|entry| ReplacedValue::from_value(entry.value)),
            };
            if !row.lock().load_committed(stored) {
                let message = format!("the value of key {} violates granted bounds", describe_key(key));
                return Err(RequestError::new(ErrorCode::DataCorrupted, message));
            }
        };
        let mut workspace = self.lock_workspace()?;
        workspace.merged_write_bytes += get_merged_write_size(key, value_length);
        RequestError::check_limit(
            "size of the branch's counters and updated rows in bytes",
            workspace.merged_write_bytes,
            MAX_MERGED_WRITE_BYTES,
        )?;
        self.charge_memory(&mut workspace, value_length)?;
        workspace.exclude_from_scan_gaps(key);
        let hold = EscrowHold { row: row.clone(), adds: Vec::new(), value_length: value_length as u32 };
        workspace.escrow_holds.insert(key.clone(), hold);
        Ok(row)
    }

    /// The branch has the escrow hold of `key`, whose value has the field of `add`.
    pub async fn reserve_add(
        &mut self,
        key: &Key,
        field_index: Option<usize>,
        add: ReservedAdd,
    ) -> Result<(), RequestError> {
        // Only the other adds at this offset conflict with a read of it.
        let fields = [Field::for_read(add.offset, 1)];
        loop {
            let (release, holder) = {
                let mut workspace = self.lock_workspace()?;
                let hold = workspace.escrow_holds.get_mut(key).expect("the hold was added");
                let mut row = hold.row.lock();
                let held = hold.adds.iter_mut().find(|held| held.offset == add.offset);
                match row.reserve_add(held.as_ref().map(|held| held.reservation), add) {
                    Ok(reservation) => {
                        match held {
                            Some(held) => held.reservation = reservation,
                            None => hold.adds.push(ReservedAdd { reservation, ..add }),
                        }
                        self.durable_at =
                            self.durable_at.max(row.get_revealed_sequence(Field::for_add(add.offset)));
                        return Ok(());
                    }
                    Err(ReserveError::Unsatisfiable) => return Err(refuse_add(key, field_index, add)),
                    Err(ReserveError::Undecided) => {
                        let is_unlimited = self.get_wait_limit().max_exclusive_count == usize::MAX;
                        // A holder releases its reservation before its lock, so it is found while the row is locked.
                        let holder = self.node.locks.find_writer(key, self.owner, &fields);
                        let release =
                            self.may_wait().then(|| row.subscribe_to_release(add.offset, is_unlimited));
                        (release.flatten(), holder.expect("another holder has a reservation"))
                    }
                }
            };
            let Some(release) = release else {
                return Err(self.refuse_lock_conflict(self.create_blocker(key, holder), LockMode::Escrow));
            };
            self.node.counters.add_escrow_wait();
            let request = self.create_lock_request(key, None, &fields);
            if let Err(blocker) = request.trace_wait(holder, self.wait_for_holders(key, false, release)).await
            {
                drop(self.lock_workspace()?);
                return Err(self.refuse_lock_conflict(blocker, LockMode::Escrow));
            }
        }
    }

    /// Ends the branch's locks on fields of `key`, and turns its adds into a write. It has just locked the whole row.
    pub fn convert_field_locks(&mut self, key: &Key) -> Result<(), RequestError> {
        let mut workspace = self.lock_workspace()?;
        workspace.field_locks.remove(key);
        let Some(hold) = workspace.escrow_holds.remove(key) else { return Ok(()) };
        // The lock table has dropped the row, so nobody else can reach the reservations.
        let row = hold.row.lock();
        let committed = row.get_committed().expect("a held row is loaded");
        self.durable_at = self.durable_at.max(committed.version);
        // The write must name the value that it replaces, and no later read of the key looks that up.
        workspace.keys.get_mut(key).expect("the key is locked").committed = Some(committed.location);
        let value = row.merge_adds(hold.adds.iter().copied());
        drop((row, workspace));
        // The hold's charge for the value passes to the write.
        self.buffer_write(key, Some(value.expect("a held row is intact")))
    }

    pub fn charge_and_buffer_value(&self, key: &Key, value: Vec<u8>) -> Result<(), RequestError> {
        self.charge_memory(&mut *self.lock_workspace()?, value.len())?;
        self.buffer_write(key, Some(value))
    }
}
