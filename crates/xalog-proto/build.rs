use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=../../proto");
    let descriptors = protox::compile(
        ["xalog/v1/xalog.proto", "xalog/v1/admin.proto", "xalog/v1/feed.proto", "xalog/v1/archive.proto"],
        ["../../proto"],
    )?;
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let has_grpc = env::var_os("CARGO_FEATURE_GRPC").is_some();
    tonic_prost_build::configure()
        .build_client(has_grpc)
        .build_server(has_grpc)
        // The rows of a scan share one buffer, which saves two allocations a row on each side.
        .bytes(".xalog.v1.KeyValue")
        // Every request and response is moved several times, and most have none of these.
        .boxed(".xalog.v1.ExecuteRequest.new_xid")
        .boxed(".xalog.v1.PrepareRequest.new_xid")
        .boxed(".xalog.v1.CommitRequest.expected_vote")
        .boxed(".xalog.v1.RollbackRequest.expected_vote")
        .boxed(".xalog.v1.Error.failed_condition")
        .boxed(".xalog.v1.Error.holder")
        .boxed(".xalog.v1.Error.members")
        .boxed(".xalog.v1.MultiplexResponse.token")
        .boxed(".xalog.v1.Scan.log_order")
        .boxed(".xalog.v1.OperationResult.log_order")
        .boxed(".xalog.v1.Operation.kind.delete_range")
        .boxed(".xalog.v1.Operation.kind.estimate_range")
        .boxed(".xalog.v1.OperationResult.summary")
        .compile_fds(descriptors)?;
    Ok(())
}
