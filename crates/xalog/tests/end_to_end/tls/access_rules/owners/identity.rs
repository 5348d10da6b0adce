//! Stores with different rules recognize an application by its subjects, and not by its name or its prefixes.

use super::*;

/// Each application is a name and the common names of its subjects. All may write every key.
type Applications<'a> = &'a [(&'a str, &'a [&'a str])];

fn start_fleet(rules: [Applications; 2]) -> Fleet<2> {
    let deployment = Deployment::new();
    let nodes = rules.map(|applications| {
        let format_application = |(name, common_names): &(&str, &[&str])| {
            let subjects = common_names.join("' }, { CN = '");
            format!("[[application]]\nname = '{name}'\nsubjects = [{{ CN = '{subjects}' }}]\nwrite = ['']\n")
        };
        let text = String::from_iter(applications.iter().map(format_application));
        let path = deployment.directory.path().join(format!("rules-{}", crc32c::crc32c(text.as_bytes())));
        fs::write(&path, text).unwrap();
        let flag = format!("--access-rules={}", path.display());
        let arguments = deployment.serve_arguments.iter().filter(|each| !each.starts_with("--access-rules"));
        TestNode::start_with(&Vec::from_iter(arguments.chain([&flag]).map(String::as_str)))
    });
    Fleet { endpoints: nodes.each_ref().map(|node| node.process.get_endpoint()), deployment, nodes }
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_names_and_prefixes_let_no_resolver_roll_back_another_applications_unused_xid() {
    let lists_other_subject: [Applications; 2] = [
        &[("writer", &["inventory"]), ("other", &["billing"])],
        &[("writer", &["billing"]), ("other", &["inventory"])],
    ];
    for rules in [lists_other_subject, lists_other_subject.map(|applications| &applications[..1])] {
        let fleet = start_fleet(rules);
        let ([inventory, _], [_, billing]) =
            (fleet.connect_clients("inventory"), fleet.connect_clients("billing"));
        let (context, create_id) =
            (create_participant_list(&fleet.connect_clients("operator")).await, create_series(1));
        prepare_xid(&billing, &create_id(0), operation::put("billing/0", ""), &[]).await;
        prepare_xid(&inventory, &create_id(1), operation::put("inventory/1", ""), &context).await;

        let (mut watcher, _files) = fleet.deployment.start_watcher("operator", &fleet.endpoints);
        fleet.wait_for_resolver(1, &create_id(1)).await;
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
        prepare_xid(&billing, &create_id(1), operation::put("billing/1", ""), &[]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_counts_under_another_name_and_not_under_an_equal_name_without_a_common_subject() {
    let different_names: [Applications; 2] =
        [&[("invoices", &["first", "second"])], &[("stock", &["first", "second"])]];
    let equal_names: [Applications; 2] = [&[("writer", &["first"])], &[("writer", &["second"])]];
    for (rules, expected) in
        [(different_names, "Decision: commit"), (equal_names, "may be different transactions")]
    {
        let fleet = start_fleet(rules);
        let ([first, _], [_, second]) = (fleet.connect_clients("first"), fleet.connect_clients("second"));
        let context = create_participant_list(&fleet.connect_clients("operator")).await;
        let xids = [(create_xid("manager"), &[][..]), (create_series(1)(0), &context)];
        for (index, (xid, context)) in xids.iter().enumerate() {
            for client in [&first, &second] {
                prepare_xid(client, xid, operation::put(format!("key/{index}"), ""), context).await;
            }
            commit_xid(&second, xid).await.unwrap();
            let advice = fleet.inspect_transaction(xid);
            assert!(advice.contains(expected), "{advice}");
        }

        let (mut watcher, _files) = fleet.deployment.start_watcher("operator", &fleet.endpoints);
        fleet.wait_for_resolver(1, &xids[1].0).await;
        watcher.kill().and_then(|()| watcher.wait()).unwrap();
        let expected_state =
            if rules == equal_names { BranchState::Prepared } else { BranchState::Committed };
        assert_eq!(get_state(&first, &xids[1].0).await, expected_state);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn former_application_of_a_claimant_lets_no_resolver_roll_back_its_unused_xid() {
    let fleet = Fleet::<2>::start_nodes();
    let replace_rules = async |applications: &str| {
        let rules = format!("application = [{applications}]");
        fleet.deployment.replace_rules(&fleet.nodes.each_ref().map(|node| &node.process), &rules).await;
    };
    let ([inventory, _], [_, billing]) =
        (fleet.connect_clients("inventory"), fleet.connect_clients("billing"));
    let (context, create_id) =
        (create_participant_list(&fleet.connect_clients("operator")).await, create_series(1));
    let shared_rules =
        "{ name = 'shared', subjects = [{ CN = 'billing' }, { CN = 'inventory' }], write = [''] }";
    let separate_rules = "{ name = 'shared', subjects = [{ CN = 'inventory' }], write = [''] }, \
                          { name = 'billing', subjects = [{ CN = 'billing' }], write = [''] }";
    for (index, rules) in (0..).zip([shared_rules, separate_rules]) {
        replace_rules(rules).await;
        prepare_xid(&billing, &create_id(index), operation::put("billing/0", ""), &[]).await;
        commit_xid(&billing, &create_id(index)).await.unwrap();
    }
    prepare_xid(&inventory, &create_id(2), operation::put("inventory/1", ""), &context).await;

    let (mut watcher, _files) = fleet.deployment.start_watcher("operator", &fleet.endpoints);
    fleet.wait_for_resolver(1, &create_id(2)).await;
    watcher.kill().and_then(|()| watcher.wait()).unwrap();
    prepare_xid(&billing, &create_id(2), operation::put("billing/1", ""), &[]).await;
}
