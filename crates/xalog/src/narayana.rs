//! The form in which the Narayana transaction manager prints its own XIDs in its log.

use xalog_proto::Xid;

use crate::output::escape_bytes;

/// JTS, JTA, and the XTS and REST bridges.
const FORMAT_IDS: [i32; 4] = [131072, 131077, 131080, 131081];
const UID_FIELD_SIZES: [usize; 5] = [8, 8, 4, 4, 4];

/// Splits off a `Uid`: two 64-bit and three 32-bit big-endian integers, printed in signed hexadecimal.
fn split_uid(mut bytes: &[u8]) -> Option<(String, &[u8])> {
    let mut fields = Vec::new();
    for size in UID_FIELD_SIZES {
        let field = bytes.split_off(..size)?;
        let value =
            field[1..].iter().fold(i64::from(field[0] as i8), |value, &byte| value << 8 | i64::from(byte));
        fields.push(format!("{}{:x}", if value < 0 { "-" } else { "" }, value.unsigned_abs()));
    }
    Some((fields.join(":"), bytes))
}

/// Returns `None` for an XID of any other transaction manager.
pub fn format_xid(xid: &Xid) -> Option<String> {
    if !FORMAT_IDS.contains(&xid.format_id) {
        return None;
    }
    let (transaction_uid, node_name) = split_uid(&xid.global_transaction_id)?;
    let (branch_uid, rest) = split_uid(&xid.branch_qualifier)?;
    let (eis_name, rest) = rest.split_first_chunk::<4>()?;
    let (name_length, rest) = rest.split_first_chunk::<4>()?;
    let subordinate_name = rest.get(..u32::from_be_bytes(*name_length) as usize)?;
    Some(format!(
        "< formatId={}, gtrid_length={}, bqual_length={}, tx_uid={transaction_uid}, node_name={}, \
         branch_uid={branch_uid}, subordinatenodename={}, eis_name={} >",
        xid.format_id,
        xid.global_transaction_id.len(),
        xid.branch_qualifier.len(),
        escape_bytes(node_name),
        if subordinate_name.is_empty() { "null".into() } else { escape_bytes(subordinate_name) },
        i32::from_be_bytes(*eis_name),
    ))
}

/// Reads the global transaction from the printed form. That form does not determine the branch qualifier,
/// because an application server may print a name as `eis_name`.
pub fn parse_transaction_xid(text: &str) -> Option<Xid> {
    let get_field = |prefix: &str, suffix: &str| Some(text.split_once(prefix)?.1.split_once(suffix)?.0);
    let uid_fields: [&str; 5] = get_field("tx_uid=", ",")?.split(':').collect::<Vec<_>>().try_into().ok()?;
    let mut global_transaction_id = Vec::new();
    for (field, size) in uid_fields.into_iter().zip(UID_FIELD_SIZES) {
        match size {
            8 => global_transaction_id.extend(i64::from_str_radix(field, 16).ok()?.to_be_bytes()),
            _ => global_transaction_id.extend(i32::from_str_radix(field, 16).ok()?.to_be_bytes()),
        }
    }
    global_transaction_id.extend(get_field("node_name=", ", branch_uid=")?.bytes());
    let format_id = get_field("formatId=", ",")?.parse().ok()?;
    (get_field("gtrid_length=", ",")?.parse() == Ok(global_transaction_id.len())).then(|| Xid {
        format_id,
        global_transaction_id,
        branch_qualifier: Vec::new(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_output_of_narayana_7_3() {
        let xid = "131077:0x00000000000000000000ffff7f000101fa5c361f65977a100000001f31:\
                   0x00000000000000000000ffff7f0000010000a42b6b3deeba000000000000000000000000";
        let expected = "< formatId=131077, gtrid_length=29, bqual_length=36, \
                        tx_uid=0:ffff7f000101:-5a3c9e1:65977a10:1f, node_name=1, \
                        branch_uid=0:ffff7f000001:a42b:6b3deeba:0, subordinatenodename=null, eis_name=0 >";
        assert_eq!(format_xid(&xid.parse().unwrap()).unwrap(), expected);
        assert_eq!(format_xid(&"131077:short:".parse().unwrap()), None);
    }
}
