//! Replacing the TLS files of running processes.

use rcgen::{ExtendedKeyUsagePurpose, KeyUsagePurpose};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_reloads_its_files_and_keeps_the_previous_ones_while_they_are_unusable() {
    let (old_authority, new_authority) = (Authority::generate(), Authority::generate());
    let old_tls = old_authority.issue_with_expiry("127.0.0.1", 2100);
    let new_tls = new_authority.issue_with_expiry("127.0.0.1", 2200);
    let (directory, flags) = write_files(&old_tls);
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    let has_metric =
        |line: &str| get_http(&node.process, "/metrics").contains(&format!("\nxalog_tls_{line}"));
    create_client(&node, Some(old_tls.clone())).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    assert!(has_metric("certificate_expiry_timestamp_seconds 4102444800") && has_metric("reload_failed 0"));
    for suffix in include_str!("../../../../../deploy/alerts.yml").split("xalog_tls_").skip(1) {
        let name = suffix.split_inclusive(' ').next().unwrap();
        assert!(has_metric(name), "an alert uses the unknown metric xalog_tls_{name}");
    }
    // The first day of the year 4096.
    assert!(has_metric("ca_expiry_timestamp_seconds 67090118400"));

    fs::write(directory.path().join("certificate"), &new_tls.certificate_pem).unwrap();
    wait_until("the reload fails", async || has_metric("reload_failed 1")).await;
    wait_for_log_event(&node.process, "cannot reload", "does not belong to the first certificate").await;
    run_with_tls(&node, &old_tls, &["status"]).assert_success();

    replace_files(directory.path(), &new_tls);
    wait_until("the node has reloaded", async || {
        run_with_tls(&node, &new_tls, &["status"]).exit_code == Some(0)
    })
    .await;
    assert!(has_metric("certificate_expiry_timestamp_seconds 7258118400") && has_metric("reload_failed 0"));
    let old_certificate = TlsOptions { ca_pem: new_tls.ca_pem, ..old_tls };
    run_with_tls(&node, &old_certificate, &["get", "key"])
        .assert_failure(6, "rejected the client's certificate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_without_the_peer_role_waits_for_its_peer_until_both_have_reloaded() {
    let old_tls = Authority::generate().issue_certificate("127.0.0.1");
    let (directory, flags) = write_files(&old_tls);
    let mut group = TestGroup::start_with(2, &[]).await;
    try_put(&group.create_client(), "key", "value").await.unwrap();
    group.members[0].kill().unwrap();
    group.members[1].serve_arguments.extend(flags.clone());
    group.members[1].restart().unwrap();
    group.members[0].serve_arguments.extend(flags.into_iter().chain(["--log-format=json".into()]));
    group.members[0].start().unwrap();
    wait_for_log_event(&group.members[0], "", "OU=xalog-peer").await;

    let new_tls = Authority::generate().issue_with_unit("127.0.0.1", "xalog-peer");
    replace_files(directory.path(), &new_tls);
    let options = ClientOptions { tls: Some(new_tls), ..build_client_options() };
    let client = Client::new(&group.get_endpoint(), options).unwrap();
    try_put(&client, "other", "value").await.unwrap();
    assert_eq!(try_get(&client, "key").await.unwrap().as_deref(), Some("value"));
}

#[tokio::test]
async fn pem_files_may_have_a_byte_order_mark_other_line_ends_or_utf_16() {
    let tls = Authority::generate().issue_certificate("127.0.0.1");
    let conversions: [fn(&str) -> Vec<u8>; 3] = [
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        |text| text.replace('\n', "\r").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for convert_text in conversions {
        let [certificate_pem, key_pem, ca_pem] = [&tls.certificate_pem, &tls.key_pem, &tls.ca_pem]
            .map(|pem| convert_text(str::from_utf8(pem).unwrap()));
        let tls = TlsOptions { certificate_pem, key_pem, ca_pem };
        create_client(&start_node(&tls), Some(tls.clone())).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn a_certificate_that_clients_would_reject_does_not_replace_a_working_one() {
    let authority = Authority::generate();
    let tls = authority.issue_certificate("127.0.0.1");
    let (directory, flags) = write_files(&tls);
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    let set_start =
        |parameters: &mut CertificateParams| parameters.not_before = rcgen::date_time_ymd(3000, 1, 1);
    for (renewal, expected_reason) in [
        (authority.issue_customized("127.0.0.1", set_start), "3000 "),
        (authority.issue_with_expiry("127.0.0.1", 2001), "2001 "),
        (Authority::generate().issue_certificate("127.0.0.1"), "an authority in the CA file"),
    ] {
        replace_files(directory.path(), &TlsOptions { ca_pem: tls.ca_pem.clone(), ..renewal });
        wait_for_log_event(&node.process, "cannot reload", expected_reason).await;
        run_with_tls(&node, &tls, &["status"]).assert_success();
    }
}

#[tokio::test]
async fn a_renewal_without_the_peer_role_or_an_earlier_name_does_not_replace_a_working_certificate() {
    let authority = Authority::generate();
    let tls = authority.issue_with_unit("127.0.0.1", "xalog-peer");
    let (directory, flags) = write_files(&tls);
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    for (renewal, expected_reason) in [
        (authority.issue_certificate("127.0.0.1"), "lacks OU=xalog-peer"),
        (authority.issue_with_unit("localhost", "xalog-peer"), "lacks the subjectAltName 127.0.0.1"),
    ] {
        replace_files(directory.path(), &renewal);
        wait_for_log_event(&node.process, "cannot reload", expected_reason).await;
        run_with_tls(&node, &tls, &["status"]).assert_success();
    }
}

#[tokio::test]
async fn a_renewal_need_not_cover_a_name_that_no_client_accepted() {
    let authority = Authority::generate();
    let issue_certificate = |year| {
        authority.issue_customized("127.0.0.1", |parameters| {
            parameters.subject_alt_names.push(rcgen::SanType::DnsName("*.xalog".try_into().unwrap()));
            parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
        })
    };
    let (directory, flags) = write_files(&issue_certificate(2100));
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    replace_files(directory.path(), &issue_certificate(2200));
    wait_until("the node has reloaded", async || {
        get_http(&node.process, "/metrics").contains("certificate_expiry_timestamp_seconds 7258118400")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_connects_with_its_renewed_certificate() {
    let authority = Authority::generate();
    let node = start_node(&authority.issue_certificate("127.0.0.1"));
    let (directory, flags) = write_files(&authority.issue_with_expiry("watcher", 2000));
    let mut command = std::process::Command::new(EXECUTABLE);
    command.args(["resolve", "--watch", "--endpoints", &node.process.get_endpoint()]).args(flags);
    let mut watcher = xalog_launcher::process::spawn_dependent_child(command).unwrap();
    wait_for_log_event(&node.process, "", "expired").await;
    let has_polled = async || {
        let is_poll_count =
            |line: &str| line.contains("\"Recover\"") && !line.ends_with(" 0") && !line.ends_with(" 0.0");
        get_http(&node.process, "/metrics").lines().any(is_poll_count)
    };
    assert!(!has_polled().await);
    replace_files(directory.path(), &authority.issue_certificate("watcher"));
    wait_until("the watcher polls the node", has_polled).await;
    watcher.kill().unwrap();
    watcher.wait().unwrap();
}

#[tokio::test]
async fn authority_is_removed_while_a_renewal_is_refused_or_the_key_is_missing() {
    let [authority, first_removed, second_removed] = [(); 3].map(|()| Authority::generate());
    let tls = authority.issue_with_unit("127.0.0.1", "xalog-peer");
    let mut ca_pems =
        [&authority, &second_removed, &first_removed].map(|authority| authority.0.pem()).to_vec();
    let (directory, flags) = write_files(&TlsOptions { ca_pem: ca_pems.concat().into(), ..tls.clone() });
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    create_client(&node, Some(tls.clone())).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    let renewal = TlsOptions { ca_pem: ca_pems.concat().into(), ..authority.issue_certificate("127.0.0.1") };
    replace_files(directory.path(), &renewal);
    for (removed, expected_reason) in [(first_removed, "lacks OU=xalog-peer"), (second_removed, "--tls-key")]
    {
        wait_for_log_event(&node.process, "cannot reload", expected_reason).await;
        let client_tls = TlsOptions { ca_pem: tls.ca_pem.clone(), ..removed.issue_certificate("client") };
        run_with_tls(&node, &client_tls, &["status"]).assert_success();
        ca_pems.pop();
        fs::write(directory.path().join("ca"), ca_pems.concat()).unwrap();
        let is_rejected = async || {
            run_with_tls(&node, &client_tls, &["get", "key"])
                .stderr
                .contains("rejected the client's certificate")
        };
        wait_until("the node rejects the removed authority", is_rejected).await;
        run_with_tls(&node, &tls, &["status"]).assert_success();
        let _ = fs::remove_file(directory.path().join("key"));
    }
}

#[tokio::test]
async fn every_authority_of_a_joined_ca_file_is_trusted_or_the_file_is_refused() {
    let (first_pem, tls) =
        (Authority::generate().0.pem(), Authority::generate().issue_certificate("127.0.0.1"));
    let second_pem = str::from_utf8(&tls.ca_pem).unwrap();
    let encode_utf_16 =
        |text| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    for ca_pem in [
        [first_pem.trim(), second_pem].concat().into_bytes(),
        format!("{first_pem}  {}", second_pem.replace('\n', "\n  ")).into(),
        [first_pem.as_bytes(), &encode_utf_16(second_pem)].concat(),
        [&encode_utf_16(&first_pem), second_pem.as_bytes()].concat(),
    ] {
        let node = start_node(&TlsOptions { ca_pem, ..tls.clone() });
        create_client(&node, Some(tls.clone())).wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    let ca_pem = [second_pem, &first_pem.replace("CERTIFICATE", "TRUSTED CERTIFICATE")].concat().into();
    let result = run_with_tls(&start_node(&tls), &TlsOptions { ca_pem, ..tls.clone() }, &["status"]);
    assert!(result.stderr.contains("only 1 of its 2 certificates"), "{result:?}");
}

#[tokio::test]
async fn commented_authority_is_not_trusted() {
    let removed = Authority::generate();
    let (removed_pem, tls) = (removed.0.pem(), Authority::generate().issue_certificate("127.0.0.1"));
    let removed_tls = TlsOptions { ca_pem: tls.ca_pem.clone(), ..removed.issue_certificate("client") };
    for commented_pem in
        [format!("#{removed_pem}"), String::from_iter(removed_pem.lines().map(|line| format!("# {line}\n")))]
    {
        let ca_pem = [commented_pem.as_bytes(), &tls.ca_pem].concat();
        let node = start_node(&TlsOptions { ca_pem, ..tls.clone() });
        create_client(&node, Some(tls.clone())).wait_until_ready(LONG_TIMEOUT).await.unwrap();
        let result = run_with_tls(&node, &removed_tls, &["get", "key"]);
        assert!(result.stderr.contains("rejected the client's certificate"), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_of_an_authority_closes_its_connections_and_no_others() {
    let [authority, removed] = [(); 2].map(|()| Authority::generate());
    let tls = authority.issue_certificate("127.0.0.1");
    let ca_pem = [authority.0.pem(), removed.0.pem()].concat().into();
    let (directory, flags) = write_files(&TlsOptions { ca_pem, ..tls.clone() });
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    let [operator, application] =
        [removed.issue_with_unit("alice", "xalog-operator"), authority.issue_certificate("application")].map(
            |client_tls| create_client(&node, Some(TlsOptions { ca_pem: tls.ca_pem.clone(), ..client_tls })),
        );
    for client in [&operator, &application] {
        client.wait_until_ready(LONG_TIMEOUT).await.unwrap();
    }
    try_put(&operator, "key", "first").await.unwrap();
    // A branch that has not voted ends with its connection.
    let mut branch = create_branch(&application, "open");
    branch.execute(vec![operation::put("other", "value")]).await.unwrap();

    replace_files(directory.path(), &authority.issue_with_expiry("127.0.0.1", 2200));
    wait_until("the operator is disconnected", async || try_get(&operator, "key").await.is_err()).await;
    try_put(&operator, "key", "second").await.unwrap_err();
    branch.execute_and_commit(Vec::new()).await.unwrap();
    assert_eq!(try_get(&application, "key").await.unwrap().as_deref(), Some("first"));
    assert_eq!(list_log_events(&node.process, "whose authority has left").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_stops_replicating_to_a_peer_whose_authority_is_removed() {
    let authorities = [(); 2].map(|()| Authority::generate());
    let ca_pem = Vec::from(authorities.each_ref().map(|authority| authority.0.pem()).concat());
    let tls = authorities.each_ref().map(|authority| TlsOptions {
        ca_pem: ca_pem.clone(),
        ..authority.issue_with_unit("127.0.0.1", "xalog-peer")
    });
    let (files, mut group) = (tls.each_ref().map(write_files), TestGroup::create_with_spares(2, 0));
    for (member, (_, flags)) in group.members.iter_mut().zip(&files) {
        member.serve_arguments.extend(flags.iter().cloned().chain(["--log-format=json".into()]));
    }
    group.restart_members();
    let connect_client = |endpoint: &str, index: usize| {
        Client::new(endpoint, ClientOptions { tls: Some(tls[index].clone()), ..build_client_options() })
            .unwrap()
    };
    let client = connect_client(&group.get_endpoint(), 0);
    wait_until("the group commits", async || try_put(&client, "key", "first").await.is_ok()).await;
    let has_served = |member| !list_log_events(member, "serving").is_empty();
    let leader_index = group.members.iter().position(has_served).unwrap();

    fs::write(files[leader_index].0.path().join("ca"), authorities[leader_index].0.pem()).unwrap();
    let client = connect_client(&group.members[leader_index].get_endpoint(), leader_index);
    wait_until("no commit reaches both voters", async || {
        let commit =
            tokio::time::timeout(std::time::Duration::from_secs(2), try_put(&client, "key", "second"));
        !matches!(commit.await, Ok(Ok(_)))
    })
    .await;
    wait_for_log_event(
        &group.members[leader_index],
        "whose authority has left",
        &group.members[1 - leader_index].get_endpoint(),
    )
    .await;
}

#[tokio::test]
async fn renewal_that_peers_or_boringssl_would_reject_does_not_replace_a_working_certificate() {
    let authority = Authority::generate();
    let (directory, flags) = write_files(&authority.issue_with_unit("127.0.0.1", "xalog-peer"));
    let node =
        TestNode::start_with(&[&flags.each_ref().map(String::as_str)[..], &METRICS_ARGUMENTS].concat());
    let issue_renewal = |algorithm, key_usages, extended_key_usages| {
        let (key, mut parameters) = (
            KeyPair::generate_for(algorithm).unwrap(),
            CertificateParams::new(["127.0.0.1".into()]).unwrap(),
        );
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, "xalog-peer");
        (parameters.key_usages, parameters.extended_key_usages) = (key_usages, extended_key_usages);
        parameters.not_after = rcgen::date_time_ymd(2200, 1, 1);
        let certificate_pem = parameters.signed_by(&key, &authority.0).unwrap().pem().into();
        TlsOptions { certificate_pem, key_pem: key.serialize_pem().into(), ca_pem: authority.0.pem().into() }
    };
    let is_renewed = async || {
        get_http(&node.process, "/metrics").contains("certificate_expiry_timestamp_seconds 7258118400")
    };
    let (ecdsa, server_usage) = (&rcgen::PKCS_ECDSA_P384_SHA384, ExtendedKeyUsagePurpose::ServerAuth);
    for (renewal, expected_reason) in [
        (issue_renewal(ecdsa, vec![], vec![server_usage.clone()]), "lacks the extended key usage clientAuth"),
        (
            issue_renewal(ecdsa, vec![], vec![ExtendedKeyUsagePurpose::ClientAuth]),
            "lacks the extended key usage serverAuth",
        ),
        (issue_renewal(&rcgen::PKCS_ED25519, vec![], vec![]), "lacks an RSA or ECDSA key"),
        (
            issue_renewal(ecdsa, vec![KeyUsagePurpose::KeyAgreement], vec![]),
            "lacks the key usage digitalSignature",
        ),
    ] {
        replace_files(directory.path(), &renewal);
        wait_for_log_event(&node.process, "cannot reload", expected_reason).await;
        assert!(!is_renewed().await);
    }
    let extended_usages = vec![server_usage, ExtendedKeyUsagePurpose::ClientAuth];
    replace_files(
        directory.path(),
        &issue_renewal(ecdsa, vec![KeyUsagePurpose::DigitalSignature], extended_usages),
    );
    wait_until("the node has reloaded", is_renewed).await;
}

#[tokio::test]
async fn renewal_needs_only_the_usage_of_its_process() {
    let authority = Authority::generate();
    for (usage, name, purpose) in [
        (xalog_tls::CertificateUsage::Client, "another-name", ExtendedKeyUsagePurpose::ClientAuth),
        (xalog_tls::CertificateUsage::Server, "first-name", ExtendedKeyUsagePurpose::ServerAuth),
    ] {
        let (directory, _) = write_files(&authority.issue_with_expiry("first-name", 2100));
        let [certificate_path, key_path, ca_path] =
            ["certificate", "key", "ca"].map(|name| directory.path().join(name));
        let context =
            xalog_tls::TlsFiles { certificate_path, key_path, ca_path }.start_reloading_for(usage).unwrap();
        let renewal = authority.issue_customized(name, |parameters| {
            (parameters.extended_key_usages, parameters.not_after) =
                (vec![purpose], rcgen::date_time_ymd(2200, 1, 1));
        });
        replace_files(directory.path(), &renewal);
        wait_until("the renewal is in use", async || {
            context.get_status().certificate_expiry_time == 7258118400
        })
        .await;
    }
}
