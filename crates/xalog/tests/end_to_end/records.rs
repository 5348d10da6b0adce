//! `--records` of `get`, `scan`, `changes` and `top`.

use serde_json::json;
use xalog_client::{ChangeFeed, operation::put};

use crate::support::*;

/// The bytes that Java's `TableTest.storedFormatIsStable` expects.
const KEY: &[u8] = b"sailing/\x15\x07";
const ROW: &[u8] =
    b"\xbf\x66isOpen\x1b\0\0\0\0\0\0\0\x01\x67freeTeu\x1b\0\0\0\0\0\0\0\x0a\x62id\x07\x64ship\x61A\xff";
const ENTRY_KEY: &[u8] = b"sailing.ship/\x02A\0\x15\x07";

#[tokio::test(flavor = "multi_thread")]
async fn commands_show_the_keys_and_rows_of_typed_records() {
    let node = TestNode::start();
    let client = node.create_client();
    client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let feed = ChangeFeed::subscribe(client.get_endpoint(), build_client_options(), None, "").await.unwrap();
    let writes =
        vec![put(KEY, ROW), put(ENTRY_KEY, ""), put("sailing.unique/\x02\x1b\0", KEY), put("z", "\n")];
    create_branch(&client, "load").execute_and_commit(writes).await.unwrap();
    let run_command = |line: &str| node.run_command(&line.split(' ').collect::<Vec<_>>());
    let row = json!({ "freeTeu": 10, "id": 7, "isOpen": 1, "ship": "A" });
    let json_row = json!({ "record_key": "sailing/(7)", "record": row });

    assert_eq!(run_command("get --records sailing/(7)").parse_json(), row);
    assert_eq!(run_command("get --records --json sailing/(7)").parse_json(), json_row);
    run_command("get --records sailing/(x)").assert_failure(2, "strings in double quotes");
    assert_eq!(
        run_command("scan --records").assert_success(),
        format!(
            "sailing.ship/(\"A\", 7)\t\nsailing.unique/(\"\\u001b\")\tsailing/(7)\nsailing/(7)\t{row}\nz\t\\n\n"
        )
    );
    assert_eq!(
        run_command("scan --records --keys-only --prefix sailing.ship/(\"A\")").assert_success(),
        "sailing.ship/(\"A\", 7)\n"
    );

    let changes = format!("changes --records --limit 1 --prefix sailing/(7) --from {}", feed.get_position());
    assert!(run_command(&changes).assert_success().ends_with(&format!("\tput\tsailing/(7)\t{row}\n")));
    assert_eq!(run_command(&format!("{changes} --json")).parse_json()["changes"], json!([json_row]));

    prepare_branch(&client, "holder", vec![put(KEY, ROW)]).await;
    run_command("get --records sailing/(7) --lock-timeout 1ms").assert_failure(5, "LOCK_CONFLICT");
    assert!(run_command("top --records").assert_success().contains("\nsailing/(7) "));
    assert_eq!(run_command("top --records --json").parse_json()["keys"][0]["record_key"], "sailing/(7)");
}
