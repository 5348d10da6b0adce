"""Starts nodes, archivers and commands as separate processes, and calls the nodes through gRPC."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import grpc
from xalog.v1 import xalog_pb2 as pb

XALOG_BIN = os.environ["XALOG_BIN"]
_port_lock = threading.Lock()
_first_port = int(os.environ.get("FIRST_PORT", "28900"))
_port_offset = 0
PORT_COUNT = 100
processes = []


class SetupError(Exception):
    pass


class CallError(Exception):
    def __init__(self, error, status):
        self.error, self.status = error, status
        self.code = pb.ErrorCode.Name(error.code)[11:] if error else "TRANSPORT"
        super().__init__(f"{self.code}: {error.message if error else status}")


def allocate_port():
    global _port_offset
    with _port_lock:
        for _ in range(PORT_COUNT):
            port = _first_port + _port_offset % PORT_COUNT
            _port_offset += 1
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                try:
                    probe.bind(("127.0.0.1", port))
                    return port
                except OSError:
                    continue
    raise SetupError(f"no free port among {PORT_COUNT} from {_first_port}")


def run_command(*arguments, check=True, timeout=120, binary=None):
    result = subprocess.run(
        [binary or XALOG_BIN, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    if check and result.returncode != 0:
        raise SetupError(
            f"xalog {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stderr[-1500:]}"
        )
    return result


def start_process(arguments, log_path, environment=None):
    with open(log_path, "ab") as log_file:
        process = subprocess.Popen(list(map(str, arguments)), stdout=log_file, stderr=log_file, env=environment)
    processes.append(process)
    return process


def stop_process(process, signal_number=signal.SIGKILL):
    if process is not None and process.poll() is None:
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        process.wait(60)


def wait_until(predicate, description, timeout=40, interval=0.1):
    deadline, last_error = time.monotonic() + timeout, None
    while time.monotonic() < deadline:
        try:
            if value := predicate():
                return value
        except (CallError, SetupError) as error:
            last_error = error
        time.sleep(interval)
    raise SetupError(f"timeout of {timeout} s while waiting until {description}; last error: {last_error}")


class Node:
    def __init__(self, directory, arguments=(), port=None):
        self.directory, self.arguments = str(directory), list(arguments)
        self.address = f"127.0.0.1:{port or allocate_port()}"
        self.process, self.peers, self.binary = None, [], XALOG_BIN

    def start(self):
        peer_arguments = ["--peer", ",".join(self.peers)] if self.peers else []
        self.process = start_process(
            [
                self.binary,
                "serve",
                "--data-directory",
                self.directory,
                "--listen",
                self.address,
                "--threads",
                "2",
                "--cache-size",
                "32MiB",
                *peer_arguments,
                *self.arguments,
            ],
            self.directory + ".log",
        )
        return self

    def stop(self, signal_number=signal.SIGKILL):
        stop_process(self.process, signal_number)


RESPONSE_TYPES = {
    name: getattr(pb, name + "Response")
    for name in "Execute Prepare Commit Rollback Recover Read ReleaseOutcomes GetStoreInfo GetBranch Forget".split()
}


class Store:
    """A node or a group, with a client that follows the leader."""

    def __init__(self, nodes):
        self.nodes, self.leader_index, self.channels = nodes, 0, {}
        self.endpoint = "+".join(node.address for node in nodes)

    @classmethod
    def create(cls, directory, member_count=1, arguments=(), binary=None):
        nodes = [Node(f"{directory}-{index}", arguments) for index in range(member_count)]
        run_command("init", "--data-directory", nodes[0].directory, binary=binary)
        for node in nodes:
            node.binary = binary or XALOG_BIN
            node.peers = [other.address for other in nodes if other is not node]
            node.start()
        return cls(nodes).wait_until_serving()

    def wait_until_serving(self):
        wait_until(lambda: self.call("Recover", pb.RecoverRequest(page_size=1)), f"{self.endpoint} serves", 60)
        self.store_id = self.call("GetStoreInfo", pb.GetStoreInfoRequest()).point.store_id.hex()
        return self

    def call(self, method, request, timeout=5):
        for attempt in range(len(self.nodes)):
            index = self.leader_index
            address = self.nodes[index].address
            if address not in self.channels:
                self.channels[address] = grpc.insecure_channel(
                    address,
                    options=[
                        ("grpc.max_receive_message_length", -1),
                        ("grpc.enable_http_proxy", 0),
                        ("grpc.use_local_subchannel_pool", 1),
                        ("grpc.initial_reconnect_backoff_ms", 100),
                        ("grpc.min_reconnect_backoff_ms", 100),
                        ("grpc.max_reconnect_backoff_ms", 200),
                    ],
                )
            stub = self.channels[address].unary_unary(
                f"/xalog.v1.ResourceManager/{method}",
                type(request).SerializeToString,
                RESPONSE_TYPES[method].FromString,
            )
            try:
                return stub(request, timeout=timeout)
            except grpc.RpcError as failure:
                encoded = dict(failure.trailing_metadata() or ()).get("xalog-error-bin")
                error = CallError(pb.Error.FromString(encoded) if encoded else None, failure.code())
                if error.code in ("TRANSPORT", "NOT_LEADER", "UNAVAILABLE") and self.leader_index == index:
                    self.leader_index = (index + 1) % len(self.nodes)
                if error.code != "NOT_LEADER" or attempt == len(self.nodes) - 1:
                    raise error from None

    def call_with_retries(self, method, request, timeout=90):
        deadline = time.monotonic() + timeout
        while True:
            try:
                return self.call(method, request, 3)
            except CallError as error:
                if (
                    error.code not in ("TRANSPORT", "NOT_LEADER", "UNAVAILABLE", "OVERLOADED")
                    or time.monotonic() > deadline
                ):
                    raise
                time.sleep(0.05)

    def put_rows(self, rows, timeout=30):
        self.call(
            "Execute",
            pb.ExecuteRequest(
                xid=create_xid(os.urandom(16), 7),
                operations=[create_put(*row) for row in rows.items()],
                completion=pb.COMPLETION_COMMIT,
            ),
            timeout,
        )

    def prepare_rows(self, xid, rows, context=b""):
        self.call(
            "Execute",
            pb.ExecuteRequest(
                xid=xid,
                operations=[create_put(*row) for row in rows.items()],
                completion=pb.COMPLETION_PREPARE,
                coordinator_context=context,
            ),
        )

    def scan_rows(self):
        rows, start_key = {}, b""
        while True:
            request = pb.ReadRequest(operations=[pb.Operation(scan=pb.Scan(start_key=start_key))])
            result = self.call_with_retries("Read", request).results[0]
            rows.update((row.key, row.value) for row in result.rows)
            if not result.HasField("resume_key"):
                return rows
            start_key = result.resume_key

    def find_leader(self):
        self.call_with_retries("Recover", pb.RecoverRequest(page_size=1))
        return self.nodes[self.leader_index]

    def stop(self, signal_number=signal.SIGKILL):
        for node in self.nodes:
            node.stop(signal_number)
        for channel in self.channels.values():
            channel.close()
        self.channels = {}


def create_xid(transaction_id, format_id=1, qualifier=b""):
    return pb.Xid(format_id=format_id, global_transaction_id=transaction_id, branch_qualifier=qualifier)


def create_put(key, value):
    return pb.Operation(delete=pb.Delete(key=key)) if value is None else pb.Operation(put=pb.Put(key=key, value=value))


def get_archive_url(directory):
    return os.environ.get("ARCHIVE_URL", f"{directory}/archive")


def start_archiver(directory, endpoints, *arguments, archive=None, environment=None, name="archiver", binary=None):
    archive = archive or get_archive_url(directory)
    for path in [f"{directory}/staging"] + [archive] * ("://" not in archive):
        os.makedirs(path, exist_ok=True)
    return start_process(
        [
            binary or XALOG_BIN,
            "archive",
            "--endpoints",
            ",".join(endpoints),
            "--archive",
            archive,
            "--staging-directory",
            f"{directory}/staging",
            *arguments,
        ],
        f"{directory}/{name}.log",
        {**os.environ, "TOKIO_WORKER_THREADS": "2", **(environment or {})},
    )


def format_time(unix_time):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_time)) + f".{int(unix_time % 1 * 1000):03}Z"


def parse_time(text):
    import datetime

    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def create_plan(directory, until="latest", name="plan.json", archive=None):
    """Returns the command's result, and the plan if it has exited with 0."""
    path = f"{directory}/{name}"
    result = run_command(
        "plan-restore",
        "--archive",
        archive or get_archive_url(directory),
        "--until",
        until,
        "--staging-directory",
        directory,
        path,
        check=False,
    )
    return result, json.load(open(path)) if result.returncode == 0 else None


def wait_until_restorable(directory, unix_time=None, timeout=40, archive=None):
    """Waits until the latest restorable time is after unix_time, by default the present."""
    unix_time = unix_time or time.time()

    def has_later_time():
        result = run_command("verify", "--archive", archive or get_archive_url(directory), "--json", check=False)
        times = json.loads(result.stdout or "{}").get("restorable_times")
        return times and parse_time(times[-1]["until"]) > unix_time + 0.3

    wait_until(has_later_time, "the present is restorable", timeout, 0.3)


def read_restored_rows(data_directory):
    store = Store([Node(data_directory).start()])
    try:
        return store.wait_until_serving().scan_rows()
    finally:
        store.stop()


def join_endpoints(stores):
    return ",".join(store.endpoint for store in stores)


def commit_booking(stores, key):
    xid = create_xid(key)
    for store in stores:
        store.prepare_rows(xid, {key: b"booked"})
    for store in stores:
        store.call("Commit", pb.CommitRequest(xid=xid))


def restore_backup(stores, backup_directory):
    """Stops each single node of stores, and replaces its directory from the fleet backup. Starts none."""
    for store in stores:
        store.stop()
        shutil.rmtree(store.nodes[0].directory)
        run_command(
            "restore",
            "--backup-directory",
            backup_directory,
            "--store-id",
            store.store_id,
            "--data-directory",
            store.nodes[0].directory,
            "--accept-data-loss",
        )


def start_stores(stores):
    for store in stores:
        for node in store.nodes:
            node.start()
    for store in stores:
        store.wait_until_serving()


def run_fleet_check(stores):
    result = run_command("status", "--endpoints", join_endpoints(stores), check=False)
    print(f"fleet check: status {result.returncode}; {result.stderr.strip()}")
    return result


def run_main(function):
    """function(directory, is_control) returns whether the bug shows, and a description."""
    directory, status = tempfile.mkdtemp(prefix="xalog-reproduction-"), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, description = function(directory, "--control" in sys.argv)
        status = int(has_bug)
    except BaseException as error:
        traceback.print_exc()
        description = f"the script failed: {error!r}"
    finally:
        for process in processes:
            with contextlib.suppress(Exception):
                stop_process(process)
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(directory, ignore_errors=True)
    print(description, flush=True)
    os._exit(status)


def restore_store(directory, backup_directory, store_id, member_count=1):
    """Restores the first of member_count members from the fleet backup. Starts none."""
    nodes = [Node(f"{directory}-{index}") for index in range(member_count)]
    for node in nodes:
        node.peers = [other.address for other in nodes if other is not node]
    run_command(
        "restore",
        "--backup-directory",
        backup_directory,
        "--store-id",
        store_id,
        "--data-directory",
        nodes[0].directory,
        "--accept-data-loss",
    )
    return Store(nodes)


def present_point(store, point):
    """Sends point as a reconnecting client does, and requires STALE_STORE."""
    try:
        store.call_with_retries("GetStoreInfo", pb.GetStoreInfoRequest(known_point=point))
    except CallError as error:
        if error.code == "STALE_STORE":
            return print(error)
        raise
    raise SetupError("GetStoreInfo accepted the known_point of another restore")
