#!/usr/bin/env bash
# For the scripts of this directory to source. Moves their first argument to data_directory.

if [[ ! -d ${1:-} ]]; then
  echo "usage: $0 DIRECTORY [BENCHMARK OPTION...]; DIRECTORY must exist" >&2
  exit 2
fi
# shellcheck disable=SC2034
data_directory=$(realpath "$1")
shift

# Sets XALOG_BINARY and BENCHMARK_JAR, unless they are set.
build_programs() {
  local root_directory
  root_directory=$(realpath "$(dirname "$0")/../..")
  if [[ -z ${XALOG_BINARY:-} ]]; then
    cargo build --quiet --locked --release --manifest-path "$root_directory/Cargo.toml" -p xalog
    export XALOG_BINARY=$root_directory/target/release/xalog
  fi
  if [[ -z ${BENCHMARK_JAR:-} ]]; then
    mvn --batch-mode --quiet -f "$root_directory/clients/java/pom.xml" -pl benchmark -am -DskipTests package >&2
    BENCHMARK_JAR=$root_directory/clients/java/benchmark/target/xalog-benchmark.jar
  fi
}
