"""Runs the members of a group as separate processes, each on its own host of `network`, with host names and mutual TLS.

Reads XALOG_BIN, XALOG_BIN_FORMAT_4 and PROJECT_DIRECTORY. XALOG_KEEP_LOGS names a directory for the logs. `--plaintext` omits TLS.
"""

from network import *

import json
import shutil
import tempfile

os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE")
import grpc
from grpc_tools import protoc

BINARY, PROJECT_DIRECTORY = os.environ["XALOG_BIN"], Path(os.environ["PROJECT_DIRECTORY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="xalog-nodes-"))
OLD_BINARY = os.environ.get("XALOG_BIN_FORMAT_4")
IS_CONTROL, USES_TLS, PORT = "--control" in sys.argv, "--plaintext" not in sys.argv, 25600
START_TIME, all_members = time.monotonic(), []


def exit_with(status, message):
    print(message, flush=True)
    atexit._run_exitfuncs()
    os._exit(status)


def get_option(name, default):
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")]
    return type(default)(values[-1]) if values else default


def clean_up():
    for member in all_members:
        member.kill()
    if "XALOG_KEEP_LOGS" in os.environ:
        os.makedirs(os.environ["XALOG_KEEP_LOGS"], exist_ok=True)
        for path in WORK_DIRECTORY.glob("*.log"):
            shutil.copy(path, os.environ["XALOG_KEEP_LOGS"])
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


atexit.register(clean_up)
signal.signal(signal.SIGTERM, lambda *_: exit_with(2, "terminated"))
protoc.main(["protoc", f"-I{PROJECT_DIRECTORY}/proto/xalog/v1", f"--python_out={WORK_DIRECTORY}", "xalog.proto"])
sys.path.insert(0, str(WORK_DIRECTORY))
import xalog_pb2 as pb


def create_certificate(name, subject, alternative_names=None):
    """Returns the environment variables that select it."""
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-days",
        "2",
    ]
    command += ["-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.pem"]
    if name != "ca":
        command += ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
    if alternative_names:
        command += ["-addext", f"subjectAltName={alternative_names}"]
    subprocess.run(command, cwd=WORK_DIRECTORY, check=True, capture_output=True)
    files = {"CERTIFICATE": f"{name}.pem", "KEY": f"{name}.key", "CA": "ca.pem"}
    return {f"XALOG_TLS_{part}": str(WORK_DIRECTORY / file) for part, file in files.items() if USES_TLS}


create_certificate("ca", "/CN=xalog-ca")
os.environ.update(create_certificate("operator", "/CN=operator/OU=xalog-operator"))


def print_event(*values):
    print(f"[{time.monotonic() - START_TIME:6.2f}]", *values, flush=True)


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_xalog(*arguments, timeout_s=90, binary=BINARY):
    """Returns exit status 124 if the command outlasts timeout_s."""
    command = [binary, *map(str, arguments)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, 124, "", f"it did not end within {timeout_s} s")


def require_xalog(*arguments, timeout_s=90, binary=BINARY):
    result = run_xalog(*arguments, timeout_s=timeout_s, binary=binary)
    assert result.returncode == 0, f"xalog {arguments} exited with {result.returncode}: {result.stderr}"
    return result.stdout


def format_result(result):
    return f"exit status {result.returncode}:\n{(result.stdout + result.stderr).strip()}"


class Member:
    def __init__(self, name, arguments=(), binary=BINARY):
        self.binary, self.listen_arguments = binary, None
        self.name, self.arguments, self.process, self.peers, self.host = name, list(arguments), None, [], Host()
        self.directory, self.log_path = WORK_DIRECTORY / name, WORK_DIRECTORY / f"{name}.log"
        self.host_name = f"{name}.{DOMAIN}"
        self.address = f"{self.host_name}:{PORT}"
        self.tls_variables = create_certificate(name, f"/CN={name}/OU=xalog-peer", f"DNS:{self.host_name}")
        name_records[self.host_name] = [self.host.ip_address]
        all_members.append(self)

    def __repr__(self):
        return self.name

    def start(self, peers=None):
        self.peers = self.peers if peers is None else [peer for peer in peers if peer is not self]
        command = [*self.host.command_prefix, self.binary, "serve", "--data-directory", self.directory]
        command += self.listen_arguments or ["--listen", f"0.0.0.0:{PORT}", "--advertise", self.address]
        command += ["--allow-unsafe-file-system", "--threads", "2", "--cache-size", "32MiB", *self.arguments]
        command += [] if USES_TLS else ["--allow-insecure"]
        command += ["--peer", ",".join(peer.address for peer in self.peers)] if self.peers else []
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=os.environ | self.tls_variables, start_new_session=True
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill(self):
        if self.is_running():
            self.process.kill()
            self.process.wait()

    def stop(self):
        self.process.terminate()
        return self.process.wait(30)

    def disconnect(self):
        """Drops every packet from and to its host, as after a power loss."""
        for host in [client_host, *(member.host for member in all_members)]:
            set_link(self.host, host, loss_fraction=1)

    def get_status(self):
        result = run_xalog("status", "--endpoint", self.address, "--json", "--timeout", "2s")
        try:
            return json.loads(result.stdout)[0]
        except (ValueError, IndexError):
            return {"state": "unreachable"}

    def get_state(self):
        return self.get_status().get("state")

    def count_log_lines(self, text):
        return self.log_path.read_text().count(text)

    def read_log(self, line_count=10):
        return "\n".join(line[:300] for line in self.log_path.read_text().splitlines()[-line_count:])


class Group:
    def __init__(self, voter_count, arguments=(), round_trip_ms=0, binary=BINARY):
        self.arguments = list(arguments)
        self.members = [Member("abcde"[index], arguments, binary) for index in range(voter_count)]
        self.client = Client(self)
        self.set_round_trip(round_trip_ms)
        require_xalog("init", "--data-directory", self.members[0].directory, binary=binary)
        for member in self.members:
            member.start(peers=self.members)
        assert self.wait_until_healthy(60), (
            f"the group did not form: {self.format_members()}\n{self.members[0].read_log()}"
        )

    def set_round_trip(self, round_trip_ms, loss_fraction=0):
        for left, right in itertools.combinations(self.members, 2):
            set_link(left.host, right.host, round_trip_ms, loss_fraction)

    def start_new_member(self, name, *arguments):
        member = Member(name, [*self.arguments, *arguments])
        member.start(peers=self.members[:4])
        assert wait_until(lambda: member.get_state() not in ("unreachable", "recovering"), 20), member.read_log()
        return member

    def get_endpoint(self):
        return "+".join(member.address for member in self.members)

    def run_command(self, *arguments, timeout_s=90):
        return run_xalog(*arguments, "--endpoint", self.get_endpoint(), timeout_s=timeout_s)

    def require_command(self, *arguments):
        return require_xalog(*arguments, "--endpoint", self.get_endpoint())

    def list_members(self):
        """Returns the leader's rows by address, or None if no leader answers."""
        result = self.run_command("members", "--json", "--timeout", "2s")
        return (
            {row["address"]: row for row in map(json.loads, result.stdout.splitlines())}
            if result.returncode == 0
            else None
        )

    def format_members(self):
        return format_result(self.run_command("members", "--timeout", "2s"))

    def is_healthy(self):
        rows = self.list_members()

        def is_current(row):
            return row["state"] in ("leading", "counting", "following") and row["role"] in ("voter", "learner")

        return bool(rows) and len(rows) >= len(self.members) and all(map(is_current, rows.values()))

    def wait_until_healthy(self, timeout_s):
        return wait_until(self.is_healthy, timeout_s, 0.2) and (
            len(self.members) > 1 or self.wait_for_commit(timeout_s)
        )

    def find_leader(self):
        rows = self.list_members() or {}
        return next((member for member in self.members if rows.get(member.address, {}).get("state") == "leading"), None)

    def transfer_leadership(self, member):
        self.require_command("transfer-leadership", "--to", member.address)
        assert self.wait_until_healthy(20) and self.find_leader() is member, self.format_members()

    def restart_in_turn(self, binary):
        """Follows step 1 of docs/upgrade.md."""
        for member in self.members:

            def is_safe_to_stop():
                return run_xalog("status", "--safe-to-stop", "--endpoint", member.address).returncode == 0

            assert len(self.members) < 3 or wait_until(is_safe_to_stop, 30), self.format_members()
            member.stop()
            member.binary = binary
            member.start()
        assert self.wait_until_healthy(30) and self.wait_for_commit(30), self.format_members()

    def count_elections(self):
        return sum(member.count_log_lines("starting an election") for member in self.members)

    def wait_for_commit(self, timeout_s):
        """Returns the seconds until a put has succeeded, or None."""
        start_time = time.monotonic()

        def is_committed():
            return self.client.execute([make_put(os.urandom(8).hex().encode(), b"probe")], timeout_s=2)[0] == "OK"

        return time.monotonic() - start_time + 1e-9 if wait_until(is_committed, timeout_s, 0.02) else None


class Client:
    """Unary calls that follow the leader. Each returns the name of the error code or "OK", and the response."""

    xid_counter = itertools.count()

    def __init__(self, group, certificate_name="operator"):
        self.group, self.channels, self.leader, self.certificate_name = group, {}, None, certificate_name

    def get_channel(self, member):
        channel = self.channels.get(member)
        if channel is None:
            options = [
                ("grpc.max_receive_message_length", -1),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.enable_http_proxy", 0),
            ]
            target = f"ipv4:{member.host.ip_address}:{PORT}"
            if USES_TLS:
                credentials = grpc.ssl_channel_credentials(
                    *(
                        (WORK_DIRECTORY / name).read_bytes()
                        for name in ("ca.pem", f"{self.certificate_name}.key", f"{self.certificate_name}.pem")
                    )
                )
                channel = grpc.secure_channel(
                    target, credentials, [*options, ("grpc.ssl_target_name_override", member.host_name)]
                )
            else:
                channel = grpc.insecure_channel(target, options)
            self.channels[member] = channel
        return channel

    def call_member(self, member, method, request, timeout_s=5):
        response_type = getattr(pb, f"{method}Response")
        call = self.get_channel(member).unary_unary(
            f"/xalog.v1.ResourceManager/{method}", type(request).SerializeToString, response_type.FromString
        )
        try:
            return "OK", call(request, timeout=timeout_s)
        except grpc.RpcError as error:
            code, details = decode_error(error)
            if details is None:
                self.channels.pop(member, None)
            return code, details

    def call(self, method, request, timeout_s=5):
        """Sends request to further members only after NOT_LEADER or a refused connection, which have no effect."""
        for member in sorted(
            filter(Member.is_running, self.group.members), key=lambda member: member is not self.leader
        ):
            code, response = self.call_member(member, method, request, timeout_s)
            if code not in ("NOT_LEADER", "CONNECTION_REFUSED"):
                self.leader = None if code in ("TIMEOUT", "UNREACHABLE") else member
                return code, response
        return "NO_LEADER", None

    def execute(self, operations, completion=pb.COMPLETION_COMMIT, xid=None, timeout_s=5):
        xid = xid or make_xid(f"one-phase-{os.getpid()}-{next(self.xid_counter):010}")
        return self.call("Execute", pb.ExecuteRequest(xid=xid, operations=operations, completion=completion), timeout_s)


class Load:
    """Threads that put rows of value_size bytes, each with a pause of interval_s, and record the time of each commit."""

    def __init__(self, group, thread_count, value_size=100, interval_s=0.0, key_count=1000):
        self.commit_times, self.error_codes, self.stop_event = [], [], threading.Event()
        self.threads = [
            threading.Thread(target=self.put_rows, args=(Client(group), value_size, interval_s, key_count), daemon=True)
            for _ in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def put_rows(self, client, value_size, interval_s, key_count):
        time.sleep(random.random() * interval_s)
        while not self.stop_event.wait(interval_s):
            code, _ = client.execute([make_put(b"load/%d" % random.randrange(key_count), os.urandom(value_size))])
            if code == "OK":
                self.commit_times.append(time.monotonic())
            else:
                self.error_codes.append(code)
                time.sleep(0.02)

    def get_longest_gap(self, start_time):
        times = [
            start_time,
            *sorted(commit_time for commit_time in self.commit_times if commit_time > start_time),
            time.monotonic(),
        ]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def stop(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()


def decode_error(error):
    trailer = dict(error.trailing_metadata() or ()).get("xalog-error-bin")
    if trailer:
        details = pb.Error.FromString(trailer)
        return pb.ErrorCode.Name(details.code).removeprefix("ERROR_CODE_"), details
    if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        return "TIMEOUT", None
    return ("CONNECTION_REFUSED" if "Connection refused" in (error.details() or "") else "UNREACHABLE"), None


def make_xid(name):
    return pb.Xid(format_id=7, global_transaction_id=name.encode(), branch_qualifier=b"b")


def make_put(key, value):
    return pb.Operation(put=pb.Put(key=key, value=value))


def make_get(key, **options):
    return pb.Operation(get=pb.Get(key=key, **options))
