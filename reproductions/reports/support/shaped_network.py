"""Limits the bandwidth of one port with the kernel's traffic control, in a private network namespace. Needs root."""

import re
import subprocess


def run_tool(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def start_loopback():
    if run_tool("ip -oneline link show up").strip():
        raise RuntimeError("the network namespace is not a new one")
    run_tool("ip link set lo up mtu 1500 gso_max_size 3000")
    run_tool("tc qdisc add dev lo root handle 1: htb")


def limit_port_bandwidth(port, megabits_per_second):
    """Each direction gets that rate, and a queue of 50 ms."""
    for class_id, direction in (1, "dport"), (2, "sport"):
        run_tool(
            f"tc class add dev lo parent 1: classid 1:{class_id} htb rate {megabits_per_second}mbit burst 32k cburst 32k"
        )
        run_tool(f"tc qdisc add dev lo parent 1:{class_id} bfifo limit {megabits_per_second * 6250}")
        run_tool(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip {direction} {port} 0xffff flowid 1:{class_id}"
        )


def count_shaped_bytes():
    return sum(map(int, re.findall(r"Sent (\d+) bytes", run_tool("tc -statistics class show dev lo"))))
