#!/usr/bin/env bash
# Sourced from the repository's root. Runs named jobs concurrently, one for every four cores or
# XALOG_JOB_COUNT at a time. Each job has a log, which is printed if it fails.
max_job_count=${XALOG_JOB_COUNT:-$(($(nproc) / 4))}
log_directory=${CARGO_TARGET_DIR:-$PWD/target}/logs
mkdir -p "$log_directory"
declare -A job_process_ids=()

# Jobs install what they lack, and apt-get fails while another instance runs.
if type -P apt-get >/dev/null; then
  export XALOG_APT_LOCK=$log_directory/apt.lock
  apt-get() { flock "$XALOG_APT_LOCK" apt-get "$@"; }
  export -f apt-get
fi

run_job() {
  local name=$1 start_time=$SECONDS result=FAILED
  # Bash ignores these signals in a background process, and the tests' processes would inherit that.
  trap - INT QUIT
  # In a condition, `set -e` would have no effect on a job that is a function.
  set +e
  (set -e; "${@:2}") >"$log_directory/$name.log" 2>&1
  local status=$?
  ((status != 0)) || { touch "$log_directory/$name.passed" && result=passed; }
  printf '%s %4d s  %s\n' "$result" $((SECONDS - start_time)) "$name"
}

# Usage: start_job NAME COMMAND [ARGUMENT...]. Returns when another job may start.
start_job() {
  rm -f "$log_directory/$1.passed"
  printf '%-14s %s\n' started "$1"
  run_job "$@" &
  job_process_ids[$1]=$!
  while (($(jobs -pr | wc -l) >= (max_job_count > 1 ? max_job_count : 1))); do
    wait -n || true
  done
}

# Waits for the named jobs, by default for all. Fails if one of them did.
wait_for_jobs() {
  local name failed_names=()
  (($# > 0)) || set -- "${!job_process_ids[@]}"
  for name; do
    wait "${job_process_ids[$name]}" 2>/dev/null || true
    [[ -e $log_directory/$name.passed ]] || failed_names+=("$name")
  done
  ((${#failed_names[@]} > 0)) || return 0
  for name in "${failed_names[@]}"; do
    tail --verbose --lines=+1 "$log_directory/$name.log"
  done
  echo "Failed jobs: ${failed_names[*]}" >&2
  return 1
}
