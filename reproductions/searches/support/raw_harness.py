"""Starts xalog nodes and sends raw gRPC requests to them. Needs $XALOG_BIN, $PROJECT_DIRECTORY and grpcio-tools."""

import atexit
import glob
import itertools
import os
import queue
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import types
from concurrent.futures import Future

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

COORDINATOR_FORMAT_ID, ORDERED_FORMAT_ID = 0x78616C32, 0x78616C33
FIRST_PORT = int(os.environ.get("XALOG_FIRST_PORT", 12500))
work_directory = tempfile.mkdtemp(prefix="xalog-requests-")
nodes, volumes = [], []
pool = descriptor_pool.DescriptorPool()
pb = types.SimpleNamespace()


@atexit.register
def clean_up():
    for node in nodes:
        node.stop_process()
    while volumes:
        subprocess.run([os.environ["POWER_LOSS_DISK"], "remove", volumes.pop()])
    shutil.rmtree(work_directory, ignore_errors=True)


def exit_after_exception(*exception):
    traceback.print_exception(*exception)
    print(f"the script failed: {exception[1]!r}", flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = exit_after_exception


def load_protocol():
    path = f"{work_directory}/descriptors"
    subprocess.run(
        [
            sys.executable,
            "-m",
            "grpc_tools.protoc",
            "-I",
            os.environ["PROJECT_DIRECTORY"] + "/proto",
            f"--descriptor_set_out={path}",
            *(f"xalog/v1/{name}.proto" for name in ("xalog", "admin", "feed")),
        ],
        check=True,
    )
    with open(path, "rb") as file:
        for descriptor in descriptor_pb2.FileDescriptorSet.FromString(file.read()).file:
            for name, message in pool.AddSerializedFile(descriptor.SerializeToString()).message_types_by_name.items():
                setattr(pb, name, message_factory.GetMessageClass(message))


load_protocol()


def get_enum_name(enum, number):
    return pool.FindEnumTypeByName(f"xalog.v1.{enum}").values_by_number[number].name.split("_", 2)[2]


def describe_response(response):
    """Returns CODE or CODE/STATE for an error, and otherwise the state or OK."""
    state = get_enum_name("BranchState", response.state) if getattr(response, "state", 0) else ""
    if isinstance(response, pb.Error):
        return "/".join(filter(None, [get_enum_name("ErrorCode", response.code), state]))
    return state or "OK"


def create_xid(global_id, qualifier=b"", format_id=1):
    return pb.Xid(format_id=format_id, global_transaction_id=global_id, branch_qualifier=qualifier)


def create_ordered_id(suffix, offset_s=0):
    return int((time.time() + offset_s) * 1000).to_bytes(8, "big") + suffix


def create_operation(kind, **fields):
    return pb.Operation(**{kind: fields})


def create_put(key, value=b"value"):
    return create_operation("put", key=key, value=value)


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout_s} s")
        time.sleep(0.02)
    return result


def create_volume(size):
    """Needs root and $POWER_LOSS_DISK."""
    directory = f"{work_directory}/volume-{len(volumes)}"
    subprocess.run([os.environ["POWER_LOSS_DISK"], "create", directory, size], check=True)
    volumes.append(directory)
    return directory


def fill_volume(directory):
    """Takes all free space with the file filler, as another process would."""
    with open(f"{directory}/filler", "ab") as file:
        for length in (1 << 24, 1 << 20, 1 << 16, 1 << 12):
            try:
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
            except OSError:
                pass


def find_free_port():
    for port in random.sample(range(FIRST_PORT, FIRST_PORT + 300), 100):
        with socket.socket() as probe:
            if all(node.port != port for node in nodes) and probe.connect_ex(("127.0.0.1", port)):
                return port
    raise OSError(f"no port from {FIRST_PORT} on is free")


def create_channel(address):
    options = {
        "grpc.enable_http_proxy": 0,
        "grpc.max_receive_message_length": 100 << 20,
        "grpc.use_local_subchannel_pool": 1,
        "grpc.initial_reconnect_backoff_ms": 100,
        "grpc.min_reconnect_backoff_ms": 2000,
        "grpc.max_reconnect_backoff_ms": 100,
    }
    return grpc.insecure_channel(address, list(options.items()))


def convert_failure(failure):
    """Returns the Error in the trailer. A failure of the transport becomes UNAVAILABLE."""
    encoded = dict(failure.trailing_metadata() or ()).get("xalog-error-bin")
    return (
        pb.Error.FromString(encoded)
        if encoded
        else pb.Error(code="ERROR_CODE_UNAVAILABLE", message=f"transport: {failure.code()} {failure.details()}")
    )


class Node:
    def __init__(self, *arguments, is_initialized=True, parent_directory=work_directory):
        self.port, self.arguments, self.process = find_free_port(), list(arguments), None
        self.address, self.directory = f"127.0.0.1:{self.port}", f"{parent_directory}/node-{self.port}"
        self.log_path, self.environment = f"{work_directory}/node-{self.port}.log", dict(os.environ)
        nodes.append(self)
        if is_initialized:
            subprocess.run(
                [os.environ["XALOG_BIN"], "init", "--data-directory", self.directory], check=True, capture_output=True
            )

    def start_process(self, waits=True):
        command = [
            os.environ["XALOG_BIN"],
            "serve",
            "--data-directory",
            self.directory,
            "--listen",
            self.address,
            "--threads",
            "2",
            "--cache-size",
            "32MiB",
        ]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                command + self.arguments, stdout=subprocess.DEVNULL, stderr=log, env=self.environment
            )
        self.channel = create_channel(self.address)
        if waits:
            wait_until(lambda: self.get_state() in ("SERVING", "STALE"), 60, f"the start of {self.address}")
        return self

    def set_clock_offset(self, offset_s):
        """Shifts the wall clock of this process alone. Needs libfaketime, and a first call before the start."""
        path = f"{work_directory}/clock-{self.port}"
        with open(path + ".new", "w") as file:
            file.write(f"{offset_s:+d}\n")
        os.rename(path + ".new", path)
        self.environment.update(
            LD_PRELOAD=(
                glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")
                + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
            )[0],
            FAKETIME_TIMESTAMP_FILE=path,
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
        )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def restart_process(self, waits=True):
        self.stop_process()
        return self.start_process(waits)

    def get_state(self):
        status = self.send_request("GetStatus", timeout_s=1)
        return "" if isinstance(status, pb.Error) else get_enum_name("NodeState", status.state)

    def read_log(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def send_request(self, method_name, request=None, timeout_s=30, metadata=(), **fields):
        """Makes a unary call, and returns its response or its Error."""
        services = (pool.FindServiceByName(f"xalog.v1.{name}") for name in ("ResourceManager", "Admin"))
        method = next(
            service.methods_by_name[method_name] for service in services if method_name in service.methods_by_name
        )
        request = request or getattr(pb, method.input_type.name)(**fields)
        call = self.channel.unary_unary(
            f"/{method.containing_service.full_name}/{method_name}",
            type(request).SerializeToString,
            getattr(pb, method.output_type.name).FromString,
        )
        try:
            return call(request, timeout=timeout_s, metadata=metadata)
        except grpc.RpcError as failure:
            return convert_failure(failure)

    def require_success(self, method_name, **fields):
        response = self.send_request(method_name, **fields)
        if isinstance(response, pb.Error):
            raise RuntimeError(f"{method_name} failed: {response}")
        return response

    def prepare_branch(self, xid, *operations, **fields):
        return self.require_success(
            "Execute", xid=xid, operations=operations, completion="COMPLETION_PREPARE", **fields
        )

    def commit_branch(self, xid, *operations, **fields):
        return self.require_success("Execute", xid=xid, operations=operations, completion="COMPLETION_COMMIT", **fields)

    def damage_value(self, value):
        """Inverts the first byte of value wherever the stopped node's segments have it."""
        paths = []
        for path in glob.glob(f"{self.directory}/log/*.segment"):
            with open(path, "r+b") as file:
                if (offset := file.read().find(value)) >= 0:
                    file.seek(offset)
                    file.write(bytes([value[0] ^ 0xFF]))
                    paths.append(path)
        if not paths:
            raise RuntimeError(f"no segment of {self.directory} has {value}")

    def run_command(self, *arguments):
        return subprocess.run([os.environ["XALOG_BIN"], *arguments], capture_output=True, text=True, timeout=120)


def start_group(member_count, *arguments):
    members = [Node(*arguments, is_initialized=index == 0) for index in range(member_count)]
    for member in members:
        member.arguments += ["--peer", ",".join(other.address for other in members)]
        member.start_process(waits=False)
    wait_for_group(members)
    return members


def grow_group(first_member, member_count):
    """Runs add-member until the single node first_member is one of member_count voters."""
    members = [first_member]
    while len(members) < member_count:
        member = Node(*first_member.arguments, "--peer", first_member.address, is_initialized=False).start_process(
            waits=False
        )
        wait_until(member.get_state, 30, f"the start of {member.address}")
        result = member.run_command("add-member", member.address, "--endpoint", first_member.address)
        if result.returncode:
            raise RuntimeError(f"add-member exited with {result.returncode}: {result.stderr}")
        members.append(member)
    for member in members:
        member.arguments += ["--peer", ",".join(other.address for other in members)] if member is first_member else []
    wait_for_group(members)
    return members


def wait_for_leader(members, timeout_s):
    """Returns None if no member serves within timeout_s."""
    try:
        return wait_until(
            lambda: next((member for member in members if member.get_state() == "SERVING"), None),
            timeout_s,
            "the election",
        )
    except TimeoutError:
        return None


def wait_for_group(members):
    """Returns the leader once all other members follow it."""
    wait_until(
        lambda: sorted(member.get_state() for member in members) == ["FOLLOWING"] * (len(members) - 1) + ["SERVING"],
        60,
        "the election",
    )
    return wait_until(
        lambda: next((member for member in members if member.get_state() == "SERVING"), None), 60, "the election"
    )


class Stream:
    """A Multiplex stream on its own connection. repeated_responses has those whose request_id was already answered."""

    def __init__(self, address, metadata=()):
        self.channel, self.requests, self.futures, self.request_ids = (
            create_channel(address),
            queue.Queue(),
            {},
            itertools.count(1),
        )
        self.repeated_responses, self.failure, self.synced_position = queue.Queue(), None, 0
        method = self.channel.stream_stream(
            "/xalog.v1.ResourceManager/Multiplex",
            pb.MultiplexRequest.SerializeToString,
            pb.MultiplexResponse.FromString,
        )
        self.call = method(iter(self.requests.get, None), metadata=metadata)
        threading.Thread(target=self.receive_responses, daemon=True).start()

    def receive_responses(self):
        try:
            for response in self.call:
                body, self.synced_position = (
                    getattr(response, response.WhichOneof("response")),
                    response.synced_position,
                )
                future = self.futures.pop(response.request_id, None)
                future.set_result(body) if future else self.repeated_responses.put((time.monotonic(), body))
            self.failure = pb.Error(code="ERROR_CODE_UNAVAILABLE", message="the stream ended")
        except grpc.RpcError as failure:
            self.failure = convert_failure(failure)
        while self.futures:
            self.futures.popitem()[1].set_result(self.failure)

    def start_request(self, field_name, request=None, **fields):
        request_id, future = next(self.request_ids), Future()
        self.futures[request_id] = future
        self.requests.put(pb.MultiplexRequest(request_id=request_id, **{field_name: request or fields}))
        if self.failure and self.futures.pop(request_id, None):
            future.set_result(self.failure)
        return future

    def send_request(self, field_name, request=None, **fields):
        return self.start_request(field_name, request, **fields).result(60)

    def close_stream(self):
        self.call.cancel()
        self.requests.put(None)
        self.channel.close()


def exit_with_verdict(has_bug, description):
    print(("BUG: " if has_bug else "ok: ") + description, flush=True)
    clean_up()
    os._exit(int(has_bug))
