#!/usr/bin/env bash
# Sourced by a script in the directory of its Spin models, which sets MODEL_SIZE to NAME=VALUE.
# Needs a C compiler; without spin, it unpacks Debian's.
model_directory=$(realpath "$(dirname "$0")")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory" || exit
if ! command -v spin >/dev/null; then
  apt-get download spin || { apt-get update && apt-get download spin; }
  dpkg --extract spin_*.deb .
  PATH=$PATH:$directory/usr/bin
fi

# Further arguments go to spin.
check_variant() {
  local model=$1 name=$2 expected_error_count=$3
  spin "-D${MODEL_SIZE:?}" "-D$name" "${@:4}" -a "$model_directory/$model.pml" >/dev/null
  cc "-O${OPTIMIZATION_LEVEL:-2}" -w -DSAFETY -o pan pan.c
  # A node that waits for ever is safe, so blocked processes are no error (-E).
  ./pan -E -m100000 "-w${HASH_BITS:-26}" >output
  if ! grep -q "errors: $expected_error_count\$" output || grep -qE "too small|out of memory" output ||
    [[ $(grep -c "^pan:1: assertion violated" output) != "$expected_error_count" ]]; then
    cat output
    echo "$model $name: expected $expected_error_count violations" >&2
    exit 1
  fi
  echo "$model $name: $expected_error_count violations in $(awk '/states, stored/ {print $1}' output) states"
}
