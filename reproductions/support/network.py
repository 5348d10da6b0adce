"""A routed network of hosts, each a network namespace with one TUN device, and a name server for them.

Importing this module executes the script again under `unshare --net`, so no packet can leave the private namespaces.
Host 0 is the script's own namespace. A child process forwards IP packets with each link's delay and loss, so TCP and
TLS handshakes take real round trips. Needs root, `ip`, `nsenter` and /dev/net/tun.
"""

import atexit
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import re
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path


def report_exception(_, error, trace):
    traceback.print_exception(error)
    print(f"the script failed: {error!r}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = report_exception
if os.environ.get("XALOG_NAMESPACE_OWNER") != str(os.getpid()):
    subprocess.run(["unshare", "--net", "true"], check=True)
    os.environ["XALOG_NAMESPACE_OWNER"] = str(os.getpid())
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

HOST_COUNT, SUBNET, DOMAIN = 8, "10.77.0", "xalog.test"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
one_way_delays = multiprocessing.RawArray("d", HOST_COUNT * HOST_COUNT)
loss_fractions = multiprocessing.RawArray("d", HOST_COUNT * HOST_COUNT)
byte_rates = multiprocessing.RawArray("d", HOST_COUNT * HOST_COUNT)
# By the last byte of an address: its host's index, or -1 if packets to it are dropped.
address_owners = multiprocessing.RawArray("i", [-1] * 256)
name_records, name_server_state, namespace_processes = {}, {"delay_s": 0}, []


def create_tun_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
    return descriptor


def forward_packets(descriptors, parent_id):
    queue, counter, busy_times = [], itertools.count(), [0.0] * len(byte_rates)
    subnet_prefix = socket.inet_aton(f"{SUBNET}.0")[:3]
    while os.getppid() == parent_id:
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else 0.5
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            for _ in range(64):
                try:
                    packet = os.read(descriptor, 65536)
                except OSError:
                    break
                destination = address_owners[packet[19]] if packet[16:19] == subnet_prefix else 0
                link = descriptors.index(descriptor) * HOST_COUNT + destination
                if packet[0] >> 4 != 4 or destination < 0 or random.random() < loss_fractions[link]:
                    continue
                send_time = time.monotonic()
                if byte_rates[link]:
                    # The link's queue holds 100 ms of packets.
                    if busy_times[link] > send_time + 0.1:
                        continue
                    send_time = busy_times[link] = max(busy_times[link], send_time) + len(packet) / byte_rates[link]
                heapq.heappush(queue, (send_time + one_way_delays[link], next(counter), destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            _, _, destination, packet = heapq.heappop(queue)
            try:
                os.write(descriptors[destination], packet)
            except OSError:
                pass


class Host:
    index_counter = itertools.count()

    def __init__(self):
        self.index, self.command_prefix = next(self.index_counter), []
        self.device = f"tun{self.index}"
        if self.index:
            process = subprocess.Popen(["unshare", "--net", "sleep", "3600"], start_new_session=True)
            namespace_processes.append(process)
            while os.readlink(f"/proc/{process.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.005)
            subprocess.run(["ip", "link", "set", self.device, "netns", str(process.pid)], check=True)
            self.command_prefix = ["nsenter", f"--net=/proc/{process.pid}/ns/net"]
        self.run_ip("link set lo up", f"link set {self.device} mtu 9000 txqueuelen 10000 up")
        self.ip_address = None
        self.set_address(self.index + 1)

    def run_ip(self, *commands):
        subprocess.run([*self.command_prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def set_address(self, last_byte):
        """Packets to the previous address are dropped, unless another host has taken it."""
        for index, owner in enumerate(address_owners):
            address_owners[index] = -1 if owner == self.index else owner
        self.ip_address, address_owners[last_byte] = f"{SUBNET}.{last_byte}", self.index
        self.run_ip(
            f"address flush dev {self.device}",
            f"address add {self.ip_address}/24 dev {self.device}",
            f"route replace default dev {self.device}",
        )


def set_link(left, right, round_trip_ms=0, loss_fraction=0, bytes_per_second=0):
    for link in (left.index * HOST_COUNT + right.index, right.index * HOST_COUNT + left.index):
        one_way_delays[link], loss_fractions[link], byte_rates[link] = (
            round_trip_ms / 2000,
            loss_fraction,
            bytes_per_second,
        )


def answer_queries(server):
    while True:
        query, client_address = server.recvfrom(512)
        labels, offset = [], 12
        while query[offset]:
            labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
            offset += 1 + query[offset]
        addresses = name_records.get(".".join(labels).lower())
        answers = [
            b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address)
            for address in addresses or ()
            if query[offset + 2] == 1
        ]
        header = query[:2] + struct.pack(">5H", 0x8180 if addresses else 0x8183, 1, len(answers), 0, 0)
        response = header + query[12 : offset + 5] + b"".join(answers)
        if name_server_state["delay_s"]:
            timer = threading.Timer(name_server_state["delay_s"], server.sendto, (response, client_address))
            timer.daemon = True
            timer.start()
        else:
            server.sendto(response, client_address)


def start_name_server():
    """Takes the address in /etc/resolv.conf inside the private namespace, so that the system's resolver is unchanged."""
    address = re.search(r"^nameserver\s+([0-9.]+)", Path("/etc/resolv.conf").read_text(), re.M)[1]
    assert not address.startswith("127."), f"the other hosts cannot reach the name server {address} of /etc/resolv.conf"
    client_host.run_ip(f"address add {address}/32 dev lo")
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    threading.Thread(target=answer_queries, args=(server,), daemon=True).start()


def stop_network():
    for process in namespace_processes:
        process.kill()
        process.wait()
    os.kill(router_id, signal.SIGKILL)


tun_descriptors, script_id = [create_tun_device(f"tun{index}") for index in range(HOST_COUNT)], os.getpid()
if (router_id := os.fork()) == 0:
    forward_packets(tun_descriptors, script_id)
    os._exit(0)
atexit.register(stop_network)
client_host = Host()
start_name_server()
