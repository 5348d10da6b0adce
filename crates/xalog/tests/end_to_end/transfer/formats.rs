//! The formats and encodings that `xalog import` reads.

use super::*;

/// Each file of a test has its own key prefix in place of `@`.
const CSV: &str = "key,value\n@a,Hämeenlinna\n@b,\"1,5 \"\"TEU\"\"\"\n@c,\"\"\n";
const JSON_LINES: &str = r#"{"key":"@a","value":"Hämeenlinna"}
{"key":"@b","value":"1,5 \"TEU\""}
{"key":"@c","value":""}"#;

fn import_file(node: &TestNode, content: impl AsRef<[u8]>, flags: &[&str]) -> CommandResult {
    node.run_command(&[&["import", &write_input(node, content)], flags].concat())
}

#[test]
fn every_format_gives_the_same_rows_in_every_encoding_and_with_every_line_end() {
    let node = TestNode::start();
    let files = [
        CSV.into(),
        "sep=;\nKey ; VALUE\n@a;Hämeenlinna\n;\n\n@b;\"1,5 \"\"TEU\"\"\"\n@c;\"\"".into(),
        "Ports\t\t\n\t\t\nvalue\tkey\t\nHämeenlinna\t@a\t\n1,5 \"TEU\"\t@b\t\n\"\"\t@c\t\n".into(),
        JSON_LINES.into(),
        JSON_LINES.replace('{', "{\n  ").replace('}', "\n}"),
        format!("\n[\n{}\n]\n", JSON_LINES.replace('\n', ",\n")),
    ];
    type Encoder = fn(&str) -> Vec<u8>;
    let encoders: [(Encoder, &[&str]); 6] = [
        (|text| text.into(), &[]),
        (|text| text.replace('\n', "\r").into(), &[]),
        (|text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(), &[]),
        (|text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(), &[]),
        (|text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect(), &[]),
        (|text| text.chars().map(|character| character as u8).collect(), &["--encoding=windows-1252"]),
    ];
    for (file_index, text) in files.iter().enumerate() {
        for (encoder_index, (encode_text, flags)) in encoders.iter().enumerate() {
            let prefix = format!("{file_index}/{encoder_index}/");
            import_file(&node, encode_text(&text.replace('@', &prefix)), flags).assert_success();
            let rows = node.run_command(&["scan", "--prefix", &prefix]).assert_success();
            assert_eq!(rows, "@a\tHämeenlinna\n@b\t1,5 \"TEU\"\n@c\t\n".replace('@', &prefix));
        }
    }
    assert_eq!(scan_rows(&node).len(), 3 * files.len() * encoders.len());
}

#[test]
fn a_number_is_stored_only_with_a_value_type() {
    let node = TestNode::start();
    for content in ["key,value\n7,-120\n", r#"[{"key":7,"value":-120}]"#] {
        import_file(&node, content, &[]).assert_failure(2, "--value-type text or --value-type counter");
        import_file(&node, content, &["--value-type=text"]).assert_success();
        assert_eq!(scan_rows(&node), [r#"{"key":"7","value":"-120"}"#]);
        import_file(&node, content, &["--value-type=counter"]).assert_success();
        assert_eq!(scan_rows(&node), [r#"{"key":"7","value_hex":"ffffffffffffff88"}"#]);
    }
    import_file(&node, r#"{"key":7,"value":123456789012345678901.10}"#, &["--value-type=text"])
        .assert_success();
    assert_eq!(node.run_command(&["get", "7"]).assert_success(), "123456789012345678901.10\n");
}

#[test]
fn a_missing_quote_after_a_value_of_several_lines_joins_no_rows() {
    let node = TestNode::start();
    for flags in [&["--format=csv"][..], &[]] {
        for content in ["key,value\na,\"l1\nb,pipe 12\"\n", "value,key\n\"l1\nl2,a\npipe 12\",b\n"] {
            import_file(&node, content, flags).assert_failure(2, "may be a row after a missing quote");
        }
    }
    assert!(scan_rows(&node).is_empty());
    import_file(&node, "value,key\n\"Pier 1\nKotka, Finland\",a\n", &[]).assert_success();
}

#[test]
fn a_missing_quote_in_the_header_drops_no_rows() {
    let (node, flags) = (TestNode::start(), ["--key-column=key", "--value-column=value"]);
    import_file(&node, "key,value,\"note\na,x,valve\nb,y,pipe 12\"\nc,z,pump\n", &flags)
        .assert_failure(2, "the header in row 1: field 3 ends with the line");
    assert!(scan_rows(&node).is_empty());
    import_file(&node, "key,value,\"note\n(short, optional)\"\na,x,valve\n", &flags).assert_success();
    assert_eq!(scan_rows(&node), [r#"{"key":"a","value":"x"}"#]);
}

#[test]
fn a_header_that_has_joined_every_row_is_refused() {
    let (node, flag) = (TestNode::start(), "--value-column=value");
    for last_row in ["c,pipe 12\",pump\n", "12\",z,pump\n,,\n"] {
        import_file(&node, format!("key,value,\"note\na,x,valve\n{last_row}"), &[flag])
            .assert_failure(2, "the header in row 1 has a name of several lines");
    }
    import_file(&node, "key,value,note\n", &[flag]).assert_success();
    import_file(&node, "key,value,\"note\n(short)\"\n", &[flag, "--format=multiline-csv"]).assert_success();
    assert!(scan_rows(&node).is_empty());
}

#[test]
fn a_title_that_hides_a_header_and_its_rows_is_refused() {
    let node = TestNode::start();
    for (title, row_number) in [
        ("\"Parts, May\nkey,value\na,x\nb,pipe 12\"", 1),
        ("Parts\nkey;value\na;x", 2),
        ("key;\"value;note\na;x;y", 1),
    ] {
        import_file(&node, format!("{title}\nkey,value\nc,z\n"), &[])
            .assert_failure(2, &format!("the title in row {row_number}: it has the header"));
    }
    assert!(scan_rows(&node).is_empty());
    import_file(&node, "\"Parts, May\nby key, with value\"\nkey,value\nc,z\n", &[]).assert_success();
    assert_eq!(scan_rows(&node), [r#"{"key":"c","value":"z"}"#]);
}

#[test]
fn null_of_a_bytea_column_is_refused() {
    let node = TestNode::start();
    for (header, flags) in [("key,value", &["--value-type=hex"][..]), ("key,value_hex", &[])] {
        let result = import_file(&node, format!("{header}\na,\\xff\nb,\n"), flags);
        assert!(
            result.exit_code != Some(0) && result.stderr.contains("row 3: the empty value"),
            "{result:?}"
        );
    }
    assert!(scan_rows(&node).is_empty());
    import_file(&node, "key,value\na,\\x\n", &["--value-type=hex"]).assert_success();
    assert_eq!(scan_rows(&node), [r#"{"key":"a","value":""}"#]);
}

#[test]
fn columns_are_selected_by_name_and_bytea_is_decoded() {
    let node = TestNode::start();
    import_file(&node, "key_hex,value_hex\n\\xff00,\\xfe\n", &[]).assert_success();
    let flags = ["--key-column=id", "--value-column=Address"];
    import_file(&node, "name,id,address\nAurora,007,\"Pier 1\r\n Kotka \"\n", &flags).assert_success();
    assert_eq!(
        scan_rows(&node),
        [r#"{"key":"007","value":"Pier 1\r\n Kotka "}"#, r#"{"key_hex":"ff00","value_hex":"fe"}"#]
    );
}

#[test]
fn malformed_or_ambiguous_files_are_refused_and_nothing_is_written() {
    let node = TestNode::start();
    for (content, expected_message) in [
        (&b"a,b\nkey,value\n"[..], "CSV whose header has the columns \"key\" and \"value\""),
        (b"key,value,value_hex\na,b,\n", "several value columns"),
        (b"key, value\na, b\n", "row 2: \" b\" and its column's name are padded"),
        (b"key,value\na,b\nc\n", "row 3: the header has 2 fields, but this row has 1"),
        (b"key,value\na,b,c\n", "row 2: the header has 2 fields, but this row has 3"),
        (b"key,value,\x1b\na,b,c\n", "row 2: column 3, \"\\u{1b}\", would not be stored"),
        (b"key,value\na,\"b\nc,d\n", "row 2: a quote is never closed"),
        (b"key,value\na,b\nkey,value\n", "row 3: it repeats the header"),
        (b"key,value\na,b\nValue,KEY\nd,c\n", "row 3: it repeats the header"),
        (
            b"\xef\xbb\xbfkey,value\na,b\n\xef\xbb\xbfkey,value\n",
            "row 3: \"\\u{feff}key\" has a byte order mark",
        ),
        (b"key,value\na,b\n\xef\xbb\xbf\"c\",d\n", "has a byte order mark"),
        (b"key,value\na,\"b, Ltd\nc,d\ne,\"f\"\n", "row 2: text follows the closing quote of field 2"),
        (b"key\tvalue\na\t\"Aurora\" class\n", "row 2: text follows the closing quote"),
        (b"key,value\na,\"{\\\"slots\\\":2}\"\n", "row 2: text follows the closing quote"),
        (b"key,value\n\"a\" ,b\n", "row 2: text follows the closing quote of field 1"),
        (b"key,value\na,\"b\"\"", "row 2: a quote is never closed"),
        (b"key\tvalue\na\ttwo\\nlines\n", "an escape of PostgreSQL's text format"),
        (b"key,value\na,\\N\n", "row 2: the value \\N may be SQL's NULL"),
        (b"key,value\na,\nb,\"\"\n", "row 2: the empty value may be SQL's NULL"),
        (b"key,value\na,b\nc,\n", "row 3: the empty value may be SQL's NULL"),
        (b"key,value\na,\"Aurora\nb,c\nd,pipe 12\"\n", "row 2: field 2 ends with the line \"d,pipe 12\""),
        (b"key,value\r\n\"a,b\r\nc\",d\r\n", "row 2: field 1 ends with the line \"c\""),
        (b"key,value\na,b\nTotal,\n,\n", "row 3: the last row looks like a spreadsheet's total"),
        (b"key,value\n,total\n", "row 2: the key is empty"),
        (b"key,value\na,\\x00ff\n", "--value-type hex"),
        (b"key,value\n\\x00ff,b\n", "name its column key_hex"),
        (b"key,value\na,\xe4\n", "row 2: the text is not UTF-8"),
        (b"\xff\xfek\0e\0y\0,\0v\0a\0l\0u\0e\0\n\0a\0,\0\0\xd8\n\0", "row 2: the text is not valid UTF-16LE"),
        (br#"[{"key":"a","value":"b"},{"key":"c"}]"#, "object 2: `value` or `value_hex` is required"),
        (br#"[{"key":"a","value":"b"},"#, "invalid JSON: EOF"),
        (br#"[{"key":"a","value":"b"}][]"#, "invalid JSON: trailing characters"),
    ] {
        import_file(&node, content, &[]).assert_failure(2, expected_message);
    }
    for number in ["1.200", "\"1,200\"", "1.2E+3", "9223372036854775808", ""] {
        import_file(&node, format!("key,value\na,1\nb,{number}\n"), &["--value-type=counter"])
            .assert_failure(2, "is not a counter");
    }
    for number in ["1200.0", "12000.00", "1.23457E+15", "9223372036854775808", "\"1,200\"", "\"-1 200,5\""] {
        import_file(&node, format!("key,value\na,{number}\n"), &[]).assert_failure(2, "is a number");
    }
    assert_eq!(scan_rows(&node), [""; 0]);
}

#[test]
fn quotes_and_flags_resolve_an_ambiguous_field() {
    let node = TestNode::start();
    let content = "key\tvalue\na\tC:\\new\nb\t\nc\t\"\"\ntotal\t\\N\n\"\u{feff}d\"\t\"\"\"\"\ne\t\"f\ng\th\"\n\"Sum\"\t1.5";
    import_file(&node, content, &["--format=multiline-csv", "--value-type=text"]).assert_success();
    let rows = [
        ("a", "C:\\new"),
        ("b", ""),
        ("c", ""),
        ("total", "\\N"),
        ("\u{feff}d", "\""),
        ("e", "f\ng\th"),
        ("Sum", "1.5"),
    ];
    let lines = rows.map(|(key, value)| json!({ "key": key, "value": value }).to_string());
    assert_eq!(scan_rows(&node), sort_lines(&lines.join("\n")));
}

#[test]
fn a_row_of_whitespace_is_stored_if_its_key_is_quoted_and_refused_otherwise() {
    let node = TestNode::start();
    import_file(&node, "key,value\n\" \",\"\t\"\n \n,\n\"\",\"\"\n\"\n\",\"\"\n", &[]).assert_success();
    assert_eq!(scan_rows(&node), [r#"{"key":" ","value":"\t"}"#, r#"{"key":"\n","value":""}"#]);
    for (row, expected_message) in [
        (" , ", "row 2: it has only whitespace"),
        (" ,", "row 2: it has only whitespace"),
        ("\"\",\" \"", "row 2: the key is empty"),
        ("\" \"", "row 2: the header has 2 fields"),
    ] {
        import_file(&node, format!("key,value\n{row}\n"), &[]).assert_failure(2, expected_message);
    }
}

#[test]
fn a_row_without_an_end_is_refused_before_it_fills_the_memory() {
    let node = TestNode::start();
    let input = write_input(&node, "key,value\na,b\nc,\"");
    fs::File::options().write(true).open(&input).unwrap().set_len(1 << 30).unwrap();
    node.run_command(&["import", &input]).assert_failure(2, "the row after the first 1 is longer than");
}

#[tokio::test]
async fn csv_and_arrays_resume_but_only_with_the_same_flags() {
    let csv: String = (0..5000).map(|index| format!("{index:04},{index}\r\n")).collect();
    let objects = (0..5000).map(|index| json!({ "key": format!("{index:04}"), "value": index }));
    for text in [format!("key,value\r\n{csv}"), Value::from_iter(objects).to_string()] {
        let node = TestNode::start();
        let content: Vec<u8> = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let run_import =
            |flag| import_file(&node, &content, &[flag, "--connections=1", "--retry-timeout=0s", "--json"]);
        prepare_branch(&node.create_client(), "blocker", vec![operation::put("3500", "")]).await;
        run_import("--value-type=counter").assert_failure(5, "stopped after 3000 rows");
        node.create_client().commit(create_commit("blocker")).await.unwrap();
        run_import("--value-type=text").assert_failure(2, "with other flags");
        assert_eq!(run_import("--value-type=counter").parse_json()["resumed_row_count"], 3000);
        assert!(
            node.run_command(&["scan", "--counter"]).assert_success()
                == csv.replace(',', "\t").replace('\r', "")
        );
    }
}
