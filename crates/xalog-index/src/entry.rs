//! What the index stores for a key, and its encodings.

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Entry {
    /// Opaque to [`crate::Index`]; [`crate::IndexBuilder`] keeps the highest.
    pub version: u64,
    pub value: Value,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Value {
    Tombstone,
    Location {
        segment: u64,
        offset: u32,
        length: u32,
    },
    /// Tables omit an `owner_number` of 0.
    Outcome {
        kind: u8,
        time: u32,
        owner_number: u32,
    },
}

const TOMBSTONE_TAG: u8 = 0;
const LOCATION_TAG: u8 = 1;
const OUTCOME_TAG: u8 = 2;
/// The first byte of an encoded entry is `tag << TAG_SHIFT | length of the fields`.
const TAG_SHIFT: u32 = 6;
const LENGTH_MASK: u8 = (1 << TAG_SHIFT) - 1;

/// The result of [`Entry::encode`].
#[derive(Clone, Copy)]
pub(crate) struct EncodedEntry<'a>(pub &'a [u8]);

impl EncodedEntry<'_> {
    #[inline]
    pub fn is_tombstone(self) -> bool {
        self.0[0] >> TAG_SHIFT == TOMBSTONE_TAG
    }

    #[inline]
    pub fn is_outcome(self) -> bool {
        self.0[0] >> TAG_SHIFT == OUTCOME_TAG
    }

    #[inline]
    pub fn decode(self) -> Option<Entry> {
        Entry::decode(self.0)
    }
}

impl Entry {
    pub(crate) const FIXED_SIZE: usize = 25;
    pub(crate) const MAX_ENCODED_SIZE: usize = 30;

    pub(crate) fn is_tombstone(&self) -> bool {
        self.value == Value::Tombstone
    }

    pub(crate) fn is_outcome(&self) -> bool {
        matches!(self.value, Value::Outcome { .. })
    }

    /// Returns the variable-length encoding that tables use.
    #[inline]
    pub(crate) fn encode<'a>(&self, buffer: &'a mut [u8; Self::MAX_ENCODED_SIZE]) -> EncodedEntry<'a> {
        let mut length = write_varint(buffer, 1, self.version);
        let tag = match self.value {
            Value::Tombstone => TOMBSTONE_TAG,
            Value::Location { segment, offset, length: value_length } => {
                length = write_varint(buffer, length, segment);
                buffer[length..][..4].copy_from_slice(&offset.to_le_bytes());
                length = write_varint(buffer, length + 4, value_length.into());
                LOCATION_TAG
            }
            Value::Outcome { kind, time, owner_number } => {
                buffer[length] = kind;
                buffer[length + 1..][..4].copy_from_slice(&time.to_le_bytes());
                length += 5;
                if owner_number != 0 {
                    length = write_varint(buffer, length, owner_number.into());
                }
                OUTCOME_TAG
            }
        };
        buffer[0] = tag << TAG_SHIFT | (length - 1) as u8;
        EncodedEntry(&buffer[..length])
    }

    /// Removes one encoded entry from the front of `input` without decoding it.
    #[inline]
    pub(crate) fn split_encoded<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
        input.split_off(..1 + usize::from(input.first()? & LENGTH_MASK))
    }

    #[inline]
    pub(crate) fn decode(mut input: &[u8]) -> Option<Self> {
        let input = &mut input;
        let tag = input.split_off_first()? >> TAG_SHIFT;
        let version = read_varint(input)?;
        let value = match tag {
            TOMBSTONE_TAG => Value::Tombstone,
            LOCATION_TAG => Value::Location {
                segment: read_varint(input)?,
                offset: read_u32(input)?,
                length: read_varint(input)?.try_into().ok()?,
            },
            OUTCOME_TAG => Value::Outcome {
                kind: *input.split_off_first()?,
                time: read_u32(input)?,
                owner_number: if input.is_empty() { 0 } else { read_varint(input)?.try_into().ok()? },
            },
            _ => return None,
        };
        Some(Self { version, value })
    }

    /// Returns the fixed-length encoding, which memtables overwrite in place.
    pub(crate) fn encode_fixed(&self) -> [u8; Self::FIXED_SIZE] {
        let (tag, fields) = match self.value {
            Value::Tombstone => (TOMBSTONE_TAG, 0),
            Value::Location { segment, offset, length } => {
                (LOCATION_TAG, u128::from(segment) << 64 | u128::from(offset) << 32 | u128::from(length))
            }
            Value::Outcome { kind, time, owner_number } => {
                (OUTCOME_TAG, u128::from(owner_number) << 64 | u128::from(kind) << 32 | u128::from(time))
            }
        };
        let mut bytes = [tag; Self::FIXED_SIZE];
        bytes[1..9].copy_from_slice(&self.version.to_le_bytes());
        bytes[9..].copy_from_slice(&fields.to_le_bytes());
        bytes
    }

    pub(crate) fn decode_fixed(bytes: &[u8; Self::FIXED_SIZE]) -> Self {
        let version = u64::from_le_bytes(bytes[1..9].try_into().expect("the range has 8 bytes"));
        let fields = u128::from_le_bytes(bytes[9..].try_into().expect("the range has 16 bytes"));
        let value = match bytes[0] {
            TOMBSTONE_TAG => Value::Tombstone,
            LOCATION_TAG => Value::Location {
                segment: (fields >> 64) as u64,
                offset: (fields >> 32) as u32,
                length: fields as u32,
            },
            _ => Value::Outcome {
                kind: (fields >> 32) as u8,
                time: fields as u32,
                owner_number: (fields >> 64) as u32,
            },
        };
        Self { version, value }
    }
}

/// Writes `value` as LEB128 at `offset`, and returns the offset after it.
#[inline]
pub(crate) fn write_varint(output: &mut [u8], mut offset: usize, mut value: u64) -> usize {
    while value >= 0x80 {
        output[offset] = value as u8 | 0x80;
        (offset, value) = (offset + 1, value >> 7);
    }
    output[offset] = value as u8;
    offset + 1
}

#[inline]
pub(crate) fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..10 {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
fn read_u32(input: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?))
}
