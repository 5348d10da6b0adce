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
    Location { segment: u64, offset: u32, length: u32 },
    Outcome { kind: u8, time: u32 },
}

const TOMBSTONE_TAG: u8 = 0;
const LOCATION_TAG: u8 = 1;
const OUTCOME_TAG: u8 = 2;
/// The first byte of an encoded entry is `tag << TAG_SHIFT | length of the fields`.
const TAG_SHIFT: u32 = 6;
const LENGTH_MASK: u8 = (1 << TAG_SHIFT) - 1;

impl Entry {
    pub(crate) const FIXED_SIZE: usize = 25;

    pub(crate) fn is_tombstone(&self) -> bool {
        self.value == Value::Tombstone
    }

    pub(crate) fn is_outcome(&self) -> bool {
        matches!(self.value, Value::Outcome { .. })
    }

    /// Appends the variable-length encoding that tables use.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.push(0);
        write_varint(output, self.version);
        let tag = match self.value {
            Value::Tombstone => TOMBSTONE_TAG,
            Value::Location { segment, offset, length } => {
                write_varint(output, segment);
                output.extend_from_slice(&offset.to_le_bytes());
                write_varint(output, length.into());
                LOCATION_TAG
            }
            Value::Outcome { kind, time } => {
                output.push(kind);
                output.extend_from_slice(&time.to_le_bytes());
                OUTCOME_TAG
            }
        };
        output[start] = tag << TAG_SHIFT | (output.len() - start - 1) as u8;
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
            OUTCOME_TAG => Value::Outcome { kind: *input.split_off_first()?, time: read_u32(input)? },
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
            Value::Outcome { kind, time } => (OUTCOME_TAG, u128::from(kind) << 32 | u128::from(time)),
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
            _ => Value::Outcome { kind: (fields >> 32) as u8, time: fields as u32 },
        };
        Self { version, value }
    }
}

/// Appends `value` as LEB128.
#[inline]
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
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
