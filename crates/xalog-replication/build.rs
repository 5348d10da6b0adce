fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto/xalog/v1/replication.proto");
    let descriptors = protox::compile(["xalog/v1/replication.proto"], ["../../proto"])?;
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(descriptors)?)
}
