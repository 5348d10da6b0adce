//! Operations on byte ranges of a value: `Update`, and `Get` with ranges.

use smallvec::SmallVec;
use xalog_index::Key;
use xalog_proto::{ByteRange, ErrorCode, FieldOperation, Update, field_operation::Kind};

use crate::{
    format::keys::{describe_key, to_user_key},
    locks::{LockMode, escrow::ReservedAdd, fields::Field},
    operations::{
        OperationExecutor,
        escrow::{get_intact_value, parse_reservation, refuse_add},
    },
    request_error::RequestError,
    tuning::{MAX_FIELD_COUNT, MAX_UPDATED_VALUE_LENGTH},
};

/// Earlier formats cannot log a lock on fields.
const MIN_FIELD_FORMAT: u32 = 6;

enum FieldAction {
    Add(ReservedAdd),
    /// Has the expected value.
    Check(Vec<u8>),
}

fn parse_field_operation(
    index: usize,
    operation: FieldOperation,
) -> Result<(Field, FieldAction), RequestError> {
    let refuse =
        |reason: &str| RequestError::from_invalid_argument(format!("field {index} of the Update {reason}"));
    match operation.kind.ok_or_else(|| refuse("has no kind"))? {
        Kind::Add(add) => {
            let reservation = parse_reservation(add.delta, add.minimum, add.maximum)?;
            Ok((
                Field::for_add(add.offset),
                FieldAction::Add(ReservedAdd { offset: add.offset, reservation }),
            ))
        }
        Kind::Check(check) if check.expected_value.is_empty() => Err(refuse("has an empty expected_value")),
        Kind::Check(check) => {
            let length = check.expected_value.len();
            RequestError::check_limit("expected_value length of a field", length, MAX_UPDATED_VALUE_LENGTH)?;
            Ok((Field::for_read(check.offset, length as u32), FieldAction::Check(check.expected_value)))
        }
    }
}

/// `index` is that of `field` in its operation.
fn get_field_bytes<'a>(
    key: &Key,
    value: &'a [u8],
    index: usize,
    field: Field,
) -> Result<&'a [u8], RequestError> {
    field.get_bytes(value).ok_or_else(|| {
        let message = format!(
            "key {} has a value of {} bytes, which lacks the {} bytes at offset {}",
            describe_key(key),
            value.len(),
            field.length,
            field.offset
        );
        RequestError::from_failed_condition(to_user_key(key), Some(index), message)
    })
}

/// Checks what `action` requires of `value`, except for the bounds of an add.
fn check_field(
    key: &Key,
    value: &[u8],
    index: usize,
    field: Field,
    action: &FieldAction,
) -> Result<(), RequestError> {
    match (get_field_bytes(key, value, index, field)?, action) {
        (bytes, FieldAction::Check(expected)) if bytes != expected => {
            let message = format!(
                "the {} bytes at offset {} of key {} differ from expected_value",
                field.length,
                field.offset,
                describe_key(key)
            );
            Err(RequestError::from_failed_condition(to_user_key(key), Some(index), message))
        }
        _ => Ok(()),
    }
}

fn check_updated_value(key: &Key, value: Option<Vec<u8>>) -> Result<Vec<u8>, RequestError> {
    let value = value.ok_or_else(|| {
        let message = format!("cannot update key {}: it is absent", describe_key(key));
        RequestError::from_failed_condition(to_user_key(key), None, message)
    })?;
    if value.len() > MAX_UPDATED_VALUE_LENGTH {
        return Err(RequestError::from_invalid_argument(format!(
            "key {} has a value of {} bytes, but an Update permits {MAX_UPDATED_VALUE_LENGTH}",
            describe_key(key),
            value.len()
        )));
    }
    Ok(value)
}

impl OperationExecutor<'_> {
    fn check_field_format(&self, operation_name: &str) -> Result<(), RequestError> {
        let format = self.node.log.get_active_format();
        if format < MIN_FIELD_FORMAT {
            let message = format!(
                "{operation_name} requires format {MIN_FIELD_FORMAT}, but the store's active format is {format}; upgrade \
                 every member, and run xalog finalize-upgrade"
            );
            return Err(RequestError::new(ErrorCode::InvalidState, message));
        }
        Ok(())
    }

    pub fn parse_ranges(&self, ranges: &[ByteRange]) -> Result<Vec<Field>, RequestError> {
        if !ranges.is_empty() {
            self.check_field_format("Get.ranges")?;
        }
        RequestError::check_limit("range count of a Get", ranges.len(), MAX_FIELD_COUNT)?;
        if let Some(index) = ranges.iter().position(|range| range.length == 0) {
            return Err(RequestError::from_invalid_argument(format!(
                "range {index} of the Get has length 0"
            )));
        }
        Ok(ranges.iter().map(|range| Field::for_read(range.offset, range.length)).collect())
    }

    /// Returns the concatenation of `fields`, which counts towards the response's size.
    pub fn select_fields(
        &mut self,
        key: &Key,
        value: &[u8],
        fields: &[Field],
    ) -> Result<Vec<u8>, RequestError> {
        let parts =
            fields.iter().enumerate().map(|(index, field)| get_field_bytes(key, value, index, *field));
        let parts = parts.collect::<Result<SmallVec<[_; 4]>, _>>()?;
        self.add_response_bytes(parts.iter().map(|part| part.len()).sum())?;
        Ok(parts.concat())
    }

    /// Returns a value of `key` in which `fields` are as the branch sees them. It has locked them with `mode`.
    pub async fn read_fields(
        &mut self,
        key: &Key,
        mode: LockMode,
        fields: &[Field],
    ) -> Result<Option<Vec<u8>>, RequestError> {
        if !mode.has_fields() {
            return self.read_key(key, true).await;
        }
        if let Some(row) = self.node.locks.get_escrow_row(key) {
            let row = row.lock();
            if let Some(committed) = row.get_committed() {
                let sequences = fields.iter().map(|field| row.get_revealed_sequence(*field));
                self.durable_at = sequences.fold(self.durable_at, u64::max);
                return Ok(Some(get_intact_value(key, committed)?.to_vec()));
            }
        }
        Ok(self.read_committed_row(key, true).await?.1)
    }

    pub async fn run_update(&mut self, update: Update) -> Result<(), RequestError> {
        self.check_field_format("Update")?;
        if update.fields.is_empty() {
            return Err(RequestError::from_invalid_argument("the Update has no fields"));
        }
        RequestError::check_limit("field count of an Update", update.fields.len(), MAX_FIELD_COUNT)?;
        let has_add = update.has_add();
        let operations = update.fields.into_iter().enumerate();
        let (fields, actions): (SmallVec<[_; 4]>, Vec<_>) = operations
            .map(|(index, operation)| parse_field_operation(index, operation))
            .collect::<Result<_, _>>()?;
        let requested_mode = if has_add { LockMode::Escrow } else { LockMode::FieldRead };
        let (key, mode) = self.lock_fields(&update.key, requested_mode, &fields).await?;
        let operations = fields.iter().copied().zip(&actions).enumerate();

        if mode == LockMode::Escrow {
            let row = self.add_escrow_hold(&key, check_updated_value).await?;
            for (index, (field, action)) in operations {
                {
                    let row = row.lock();
                    let committed = row.get_committed().expect("a held row is loaded");
                    check_field(&key, get_intact_value(&key, committed)?, index, field, action)?;
                    self.durable_at = self.durable_at.max(row.get_revealed_sequence(field));
                }
                if let FieldAction::Add(add) = action {
                    self.reserve_add(&key, Some(index), *add).await?;
                }
            }
            return Ok(());
        }
        let mut value = check_updated_value(&key, self.read_fields(&key, mode, &fields).await?)?;
        for (index, (field, action)) in operations {
            check_field(&key, &value, index, field, action)?;
            if let FieldAction::Add(add) = action
                && !add.apply_to(&mut value)
            {
                return Err(refuse_add(&key, Some(index), *add));
            }
        }
        if has_add { self.charge_and_buffer_value(&key, value) } else { Ok(()) }
    }
}
