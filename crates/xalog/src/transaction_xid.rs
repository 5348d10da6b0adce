//! Parses the ID of a global transaction from an XID as xalog, Narayana or PostgreSQL prints it.

use base64::{Engine, engine::general_purpose::STANDARD};
use xalog_proto::{MAX_XID_PART_LENGTH, Xid};

use crate::narayana;

/// The `gid` that PostgreSQL's JDBC driver gives a prepared transaction: the format ID and the two other
/// parts in Base64, with underscores between them.
fn parse_postgresql_gid(text: &str) -> Option<Xid> {
    let [format_id, global_id, qualifier] = text.split('_').collect::<Vec<_>>()[..] else { return None };
    Some(Xid {
        format_id: format_id.parse().ok()?,
        global_transaction_id: STANDARD.decode(global_id).ok()?,
        branch_qualifier: STANDARD.decode(qualifier).ok()?,
    })
}

/// The result has an empty branch qualifier.
pub fn parse_transaction_xid(text: &str) -> Result<Xid, String> {
    let text = text.trim().trim_matches(['\'', '"']);
    let xid = if text.contains("formatId=") {
        narayana::parse_transaction_xid(text)
            .ok_or("a Narayana XID needs formatId, tx_uid, and a node_name that matches gtrid_length")?
    } else if text.contains(':') {
        text.parse::<Xid>().map_err(|error| error.to_string())?
    } else {
        parse_postgresql_gid(text).ok_or(
            "expected FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER, Narayana's \"< formatId=... >\", \
             or PostgreSQL's FORMAT_ID_BASE64_BASE64",
        )?
    };
    match xid.global_transaction_id.len() {
        1..=MAX_XID_PART_LENGTH => Ok(xid.to_transaction_xid()),
        length => {
            Err(format!("the global transaction ID has {length} bytes; expected 1 to {MAX_XID_PART_LENGTH}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_printed_form_names_the_same_transaction() {
        let expected = "131077:0x00000000000000000000ffff7f000101fa5c361f65977a100000001f31:";
        let narayana_text = "< formatId=131077, gtrid_length=29, bqual_length=36, \
                             tx_uid=0:ffff7f000101:-5a3c9e1:65977a10:1f, node_name=1, \
                             branch_uid=0:ffff7f000001:a42b:6b3deeba:0, subordinatenodename=null, \
                             eis_name=java:/Billing >";
        let postgresql_text = " '131077_AAAAAAAAAAAAAP//fwABAfpcNh9ll3oQAAAAHzE=_AQI='\n";
        for text in [expected, &format!("{expected}0x0102"), narayana_text, postgresql_text] {
            assert_eq!(parse_transaction_xid(text).unwrap().to_string(), expected, "{text}");
        }
        for (text, expected_message) in [
            (&narayana_text.replace("node_name=1", "node_name=12")[..], "gtrid_length"),
            (&narayana_text.replace(":1f,", ":100000000,"), "tx_uid"),
            (&narayana_text[..70], "node_name"),
            ("booking-7", "PostgreSQL"),
            ("1_?_", "PostgreSQL"),
            ("1::", "has 0 bytes"),
        ] {
            assert!(parse_transaction_xid(text).unwrap_err().contains(expected_message), "{text}");
        }
    }
}
