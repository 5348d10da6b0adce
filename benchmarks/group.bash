#!/usr/bin/env bash
# Sourced from the repository's root. Starts a group of three of the binary in `xalog`, under TMPDIR and on three ports
# from FIRST_PORT. Sets `directory`, `addresses` and `endpoint`. With FOLLOWER_PARENT=/dev/shm the followers stand for
# other machines, and leave the disk to the leader.
: "${xalog:?}"
directory=$(mktemp -d)
follower_directory=$(mktemp -d -p "${FOLLOWER_PARENT:-$directory}")
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -rf "$directory" "$follower_directory"' EXIT

addresses=()
for index in 0 1 2; do addresses+=("127.0.0.1:$((${FIRST_PORT:-7420} + index))"); done
endpoint=$(IFS=+ && echo "${addresses[*]}")
$xalog init --data-directory "$directory/0" >/dev/null
for index in 0 1 2; do
  ((index == 0)) && parent=$directory || parent=$follower_directory
  $xalog serve --data-directory "$parent/$index" --allow-unsafe-file-system \
    --listen "${addresses[index]}" --leader-priority $((index == 0)) \
    --peer "${addresses[(index + 1) % 3]},${addresses[(index + 2) % 3]}" >"$directory/$index.log" 2>&1 &
done
until (($($xalog members --endpoint "$endpoint" 2>/dev/null | grep -c counting) == 2)); do
  ((SECONDS < 60)) || { tail "$directory"/*.log >&2 && exit 1; }
  sleep 0.2
done

run_load() {
  "$xalog-harness" bench --workload workloads/single-node.toml --endpoints "$endpoint" --duration "$1s" "${@:2}" 2>/dev/null |
    grep -E '^(Throughput|Latency|Audit)'
}
