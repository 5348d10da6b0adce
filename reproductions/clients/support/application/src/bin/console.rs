//! Runs one call of the coordinator's public API for each JSON line on standard input, and prints its result.
//! Usage: console DIRECTORY ENDPOINTS [OPTIONS_JSON]

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use xalog_client::operation;
use xalog_coordinator::*;
use xalog_proto::{Operation, OperationResult};

fn parse_operation(value: &Value) -> Operation {
    let (key, argument) = (value[1].as_str().unwrap(), &value[2]);
    match value[0].as_str().unwrap() {
        "get" => operation::get(key),
        "get_for_update" => operation::get_for_update(key),
        "get_committed" => operation::get_committed(key),
        "add" => operation::add(key, argument.as_i64().unwrap(), value[3].as_i64()),
        "put" => operation::put(key, argument.as_i64().unwrap().to_be_bytes()),
        "put_zeros" => operation::put(key, vec![0; argument.as_u64().unwrap() as usize]),
        name => panic!("unknown operation {name}"),
    }
}

fn parse_branches(value: &Value) -> Vec<Branch> {
    let parse_branch = |branch: &Value| Branch {
        node_index: branch[0].as_u64().unwrap() as usize,
        operations: branch[1].as_array().unwrap().iter().map(parse_operation).collect(),
    };
    value.as_array().map_or(Vec::new(), |branches| branches.iter().map(parse_branch).collect())
}

fn format_results(results: &[Vec<OperationResult>]) -> Value {
    let decode = |result: &OperationResult| {
        result.value.as_ref().map(|bytes| i64::from_be_bytes(bytes[..8].try_into().unwrap()))
    };
    results.iter().map(|results| results.iter().map(decode).collect::<Value>()).collect()
}

/// `steps` is a list of `[call, branches]` on one transaction.
async fn run_steps(mut transaction: Transaction, steps: &[Value]) -> Result<Value, TransactionError> {
    let mut outputs = Vec::new();
    for (index, step) in steps.iter().enumerate() {
        let mut branches = if step[1].is_array() { parse_branches(&step[1]) } else { Vec::new() };
        match step[0].as_str().unwrap() {
            "execute" => outputs.push(format_results(&transaction.execute_branches(branches).await?)),
            "sleep_ms" => tokio::time::sleep(Duration::from_millis(step[1].as_u64().unwrap())).await,
            call => {
                outputs.push(match call {
                    "execute_and_decide" => {
                        format_results(&transaction.execute_and_decide(branches).await?.1)
                    }
                    "execute_and_commit" => {
                        let (delivery, results) = transaction.execute_and_commit(branches).await?;
                        json!([format!("{delivery:?}"), format_results(&results)])
                    }
                    "commit_one_phase" => {
                        format_results(&[transaction.commit_one_phase(branches.remove(0)).await?])
                    }
                    "execute_and_prepare" => {
                        let prepared = transaction.execute_and_prepare(branches).await?.0;
                        println!("{}", json!({"prepared": prepared.get_xid().to_string()}));
                        tokio::time::sleep(Duration::from_millis(steps[index + 1][1].as_u64().unwrap_or(0)))
                            .await;
                        match steps[index + 1][0].as_str().unwrap() {
                            "commit" => json!(format!("{:?}", prepared.commit().await?)),
                            "rollback" => json!(format!("{:?}", prepared.rollback().await?)),
                            _ => json!(prepared.leave_undecided()),
                        }
                    }
                    _ => panic!("unknown call {call}"),
                });
                break;
            }
        }
    }
    Ok(outputs.into())
}

async fn run_command(coordinator: &Coordinator, command: &Value) -> Result<Value, TransactionError> {
    let steps = command["steps"].as_array().map_or(&[][..], |steps| steps);
    match command["call"].as_str().unwrap() {
        "begin" => run_steps(coordinator.begin(), steps).await,
        "run_with_retries" => {
            coordinator.run_with_retries(|transaction| run_steps(transaction, steps)).await.result
        }
        "read" => {
            let branch = parse_branches(&command["steps"]).remove(0);
            Ok(format_results(&[coordinator.read(branch.node_index, branch.operations).await?]))
        }
        "recover" => Ok(json!(format!("{:?}", coordinator.recover(Duration::from_secs(3)).await))),
        "close" => Ok(json!(coordinator.close().await)),
        call => panic!("unknown call {call}"),
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let arguments: Vec<String> = std::env::args().collect();
    let endpoints: Vec<String> = arguments[2].split(',').map(String::from).collect();
    let settings: Value = arguments.get(3).map_or(Value::Null, |text| text.parse().unwrap());
    let defaults = CoordinatorOptions::default();
    let options = CoordinatorOptions {
        streams_per_node: settings["streams_per_node"]
            .as_u64()
            .map_or(defaults.streams_per_node, |count| count as usize),
        log_segment_size: settings["log_segment_size"].as_u64().unwrap_or(defaults.log_segment_size),
        coordinator_id: settings["coordinator_id"].as_str().map(|id| id.parse().unwrap()),
        ..defaults
    };
    let coordinator = match Coordinator::open(arguments[1].as_ref(), &endpoints, options).await {
        Ok(coordinator) => coordinator,
        Err(error) => return println!("{}", json!({"error": error.to_string()})),
    };
    println!("{}", json!({"coordinator_id": coordinator.get_id().to_string()}));
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        let (coordinator, command): (_, Value) = (coordinator.clone(), line.parse().unwrap());
        tokio::spawn(async move {
            let start_time = Instant::now();
            let mut output = match run_command(&coordinator, &command).await {
                Ok(value) => json!({"ok": value}),
                Err(error) => json!({
                    "error": error.to_string(),
                    "is_rolled_back": error.is_rolled_back(),
                    "is_retryable": error.is_retryable(),
                    "is_outcome_unknown": error.is_outcome_unknown(),
                }),
            };
            output["tag"] = command["tag"].clone();
            output["elapsed_ms"] = json!(start_time.elapsed().as_millis() as u64);
            println!("{output}");
        });
    }
}
