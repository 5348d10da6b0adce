"""Signal handlers, finalizers, forks and exit handlers."""

import _thread
import collections
import gc
import itertools
import signal
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import wait_until

import xalog
from xalog import BranchState
from xalog._hosts import HostCache
from xalog.v1 import xalog_pb2 as proto

PACKAGE_DIRECTORY = str(Path(xalog.__file__).parent)


class InjectedError(Exception):
    pass


def raise_injected_error():
    raise InjectedError


@contextmanager
def interrupt_at(call_index, handler, paths=(PACKAGE_DIRECTORY,)):
    """Runs handler, as Python would run a signal's, where the package enters a function for that time.

    Yields a list that is empty if it entered fewer. Index 0 is the first function below the caller's.
    """
    call_indexes, interruptions = itertools.count(-1), []

    def trace_call(frame, event, argument):
        is_traced = any(path in frame.f_code.co_filename + frame.f_back.f_code.co_filename for path in paths)
        if is_traced and next(call_indexes) == call_index:
            interruptions.append(frame.f_code.co_name)
            handler()

    # Python would discard an exception in an unrelated finalizer.
    gc.disable()
    sys.settrace(trace_call)
    try:
        yield interruptions
    finally:
        sys.settrace(None)
        gc.enable()


def run_script(script, node):
    subprocess.run([sys.executable, "-c", script, node.endpoint], check=True, timeout=120)


def test_caught_exception_from_any_point_of_a_write_prevents_the_commit(client):
    for call_index in itertools.count():
        transaction = client.begin_transaction()
        transaction.put(b"debit", b"1")
        with suppress(InjectedError), interrupt_at(call_index, raise_injected_error) as interruptions:
            transaction.increment(b"credit", 1)
        if not interruptions:
            break
        with pytest.raises(xalog.AlreadyDecidedError):
            transaction.commit()
    assert call_index > 5


def test_caught_exception_before_the_first_statement_of_a_write_prevents_a_partial_commit(client, cleanup):
    previous_handler = signal.signal(signal.SIGINT, lambda *_: raise_injected_error())
    cleanup.callback(signal.signal, signal.SIGINT, previous_handler)
    # Unlike a call, a subscript runs no handler afterwards, so the signal is pending at the method's entry.
    signal_source = collections.defaultdict(_thread.interrupt_main)
    transaction = client.begin_transaction()
    transaction.put(b"debit", b"1")
    with pytest.raises(InjectedError) as raised:
        transaction.increment(b"credit", 1, minimum=signal_source[0])
    assert any(PACKAGE_DIRECTORY in str(entry.path) for entry in raised.traceback)
    with pytest.raises(xalog.AlreadyDecidedError):
        transaction.commit()
    assert client.get(b"debit") is None


def test_exception_at_any_function_call_of_a_first_name_lookup_propagates_and_leaves_it_usable():
    for call_index in itertools.count():
        hosts, paths = HostCache(), (PACKAGE_DIRECTORY, threading.__file__)
        with suppress(InjectedError), interrupt_at(call_index, raise_injected_error, paths) as interruptions:
            hosts.resolve_target("127.0.0.1:1")
        assert "127.0.0.1" in hosts.resolve_target("127.0.0.1:1")
        if not interruptions:
            break
    assert call_index > 2


def test_exception_from_any_point_of_a_connection_attempt_leaves_the_client_usable(node, connect):
    for call_index in itertools.count():
        client = connect(node.endpoint)
        with suppress(InjectedError), interrupt_at(call_index, raise_injected_error) as interruptions:
            client.get(b"a")
        assert client.get(b"a") is None
        client.close()
        if not interruptions:
            break
    assert call_index > 5


NESTED_CALLS = """
import sys, xalog
client, other_client = xalog.Client(sys.argv[1]), xalog.Client(sys.argv[1])
def trace_call(frame, event, argument):
    if "/xalog/_" in frame.f_code.co_filename:
        assert client.get(b"a") is other_client.get(b"a") is None
sys.settrace(trace_call)
client.get(b"a")
"""


def test_handler_can_use_a_client_at_any_point_of_a_call(node):
    run_script(NESTED_CALLS, node)


NESTED_SNAPSHOTS = """
import faulthandler, sys, xalog
faulthandler.dump_traceback_later(100, exit=True)
client, function_names = xalog.Client(sys.argv[1], request_timeout=60), set()
def trace_call(frame, event, argument):
    if frame.f_code.co_name not in function_names:
        function_names.add(frame.f_code.co_name)
        client.create_snapshot().close()
sys.settrace(trace_call)
client.create_snapshot().close()
"""


def test_handler_can_create_a_snapshot_at_any_point_of_another_creation(node):
    run_script(NESTED_SNAPSHOTS, node)


def test_timeout_error_of_a_signal_handler_reaches_the_caller(client, proxy, connect, cleanup):
    def raise_timeout(*_):
        raise TimeoutError

    def send_signal():
        wait_until(lambda: b"a" * 100 in proxy.discarded_bytes)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    proxied_client = connect(proxy.endpoint)
    proxied_client.get(b"a")
    cleanup.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, raise_timeout))
    proxy.discard("requests")
    threading.Thread(target=send_signal, daemon=True).start()
    with pytest.raises(TimeoutError):
        proxied_client.get(b"a" * 100)


def test_collected_generator_does_not_wait_for_its_rollback(client, proxy, connect):
    """The collector may run on the thread that reads the responses."""
    proxied_client = connect(proxy.endpoint, request_timeout=600)

    def read_rows():
        with proxied_client.begin_transaction() as transaction:
            transaction.put(b"a", b"1")
            yield transaction.xid

    rows = read_rows()
    xid = next(rows)
    proxy.discard("responses")
    collector = threading.Thread(target=rows.close, daemon=True)
    collector.start()
    wait_until(lambda: not collector.is_alive() and client.get_branch_state(xid) is BranchState.ROLLED_BACK)


EXIT_HANDLER = """
import atexit, sys
def write_row():
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
atexit.register(write_row)
import xalog
client = xalog.Client(sys.argv[1])
client.get(b"a")
"""


def test_exit_handler_can_write(client, node):
    run_script(EXIT_HANDLER, node)
    assert client.get(b"a") == b"1"


SNAPSHOT_IN_EXIT_HANDLER = """
import atexit, os, sys, xalog
client = xalog.Client(sys.argv[1], request_timeout=60)
def read_snapshot():
    with client.create_snapshot() as snapshot:
        snapshot.get(b"a")
    os._exit(0)
atexit.register(read_snapshot)
client.create_snapshot().close()
sys.exit(1)
"""


def test_exit_handler_can_create_a_snapshot(node):
    run_script(SNAPSHOT_IN_EXIT_HANDLER, node)


def test_feed_outlives_the_last_reference_to_its_client(client, node, cleanup):
    client.get_store_id()
    feed = xalog.Client(node.endpoint, request_timeout=60).subscribe()
    cleanup.callback(feed.close)
    gc.collect()
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
    assert next(feed).xid == transaction.xid


FORK_IN_SNAPSHOT = """
import os, sys, xalog
with xalog.Client(sys.argv[1], request_timeout=60).create_snapshot() as snapshot:
    if os.fork() == 0:
        sys.exit()
    os.wait()
    assert snapshot.get(b"a") is None
"""


def test_forked_child_does_not_release_its_parents_snapshot(node):
    run_script(FORK_IN_SNAPSHOT, node)


FORK_IN_BLOCK = """
import os, sys, xalog
client, xid = xalog.Client(sys.argv[1]), xalog.Xid(1, b"parent")
with client.start_branch(xid) as branch:
    branch.put(b"a", b"1")
    branch.prepare()
    if os.fork() == 0:
        sys.exit()
    os.wait()
active_branch = client.start_branch(xalog.Xid(1, b"unstarted"))
if os.fork() == 0:
    try:
        active_branch.put(b"b", b"1")
    except xalog.XalogError as error:
        sys.exit("forked" not in error.message)
    sys.exit(1)
assert os.wait()[1] == 0
"""


def test_forked_child_leaves_its_parents_branches_alone(client, node):
    run_script(FORK_IN_BLOCK, node)
    assert client.get_branch_state(xalog.Xid(1, b"parent")) is BranchState.PREPARED


FORK_DURING_CONNECTION = """
import os, sys, threading, time, grpc, xalog
open_channel, is_opening = grpc.insecure_channel, threading.Event()
def open_slowly(*arguments):
    is_opening.set()
    time.sleep(0.5)
    is_opening.clear()
    return open_channel(*arguments)
grpc.insecure_channel = open_slowly
client, values = xalog.Client(sys.argv[1], request_timeout=60), []
reader = threading.Thread(target=lambda: values.append(client.get(b"a")))
reader.start()
is_opening.wait()
if os.fork() == 0:
    os._exit(is_opening.is_set())
assert os.wait()[1] == 0, "the process forked during a gRPC call"
reader.join()
assert values == [None]
"""


def test_fork_waits_for_a_connection_attempt(node):
    run_script(FORK_DURING_CONNECTION, node)


GRPC_AFTER_CLOSE = """
import os, sys, time, xalog
with xalog.Client(sys.argv[1]) as client:
    client.get(b"a")
time.sleep(2)
assert len(os.listdir("/proc/self/task")) > 1
"""


def test_grpc_does_not_shut_down_in_the_background(node):
    """A fork during that shutdown hangs a later fork, or its child, about once in 500 times."""
    run_script(GRPC_AFTER_CLOSE, node)


def test_exception_at_any_function_call_of_subscribe_propagates_without_a_deadlock(node):
    script = """
import faulthandler, gc, itertools, sys, xalog
client = xalog.Client(sys.argv[1])
client.subscribe().close()
# The address is cached now. Without further lookups, the sequence of calls is deterministic.
xalog._hosts._Host.wait_for_result = lambda host: None
for call_index in itertools.count():
    faulthandler.dump_traceback_later(60, exit=True)
    call_indexes, interruptions, feed = itertools.count(), [], None
    def trace_call(frame, event, argument):
        if next(call_indexes) == call_index:
            interruptions.append(frame.f_code.co_name)
            raise KeyboardInterrupt
    sys.settrace(trace_call)
    try:
        feed = client.subscribe()
    except KeyboardInterrupt:
        pass
    else:
        sys.settrace(None)
        assert feed.position
        feed.close()
    gc.collect()
    if not interruptions:
        break
assert call_index > 10
"""
    run_script(script, node)


def count_free_snapshots(client):
    snapshots = []
    with suppress(xalog.XalogError):
        while True:
            request = proto.CreateSnapshotRequest(store_count=1, timeout_ms=600_000)
            snapshots.append(client._channel.call(request, proto.CreateSnapshotResponse))
    for snapshot in snapshots:
        request = proto.ReleaseSnapshotRequest(snapshot_id=snapshot.snapshot_id)
        client._channel.call(request, proto.ReleaseSnapshotResponse)
    return len(snapshots)


def test_exception_at_any_function_call_of_a_snapshot_creation_leaves_no_snapshot(
    client, connect, start_node
):
    clients = [client, connect(start_node().endpoint)]
    xalog.FleetSnapshot(clients).close()
    for call_index in itertools.count():
        snapshot = None
        with suppress(InjectedError), interrupt_at(call_index, raise_injected_error) as interruptions:
            snapshot = xalog.FleetSnapshot(clients)
        if snapshot:
            snapshot.close()
        if not interruptions:
            break
    assert call_index > 20
    wait_until(lambda: list(map(count_free_snapshots, clients)) == [64, 64])


def test_exception_at_the_return_of_the_constructor_in_create_snapshot_leaves_no_snapshot(client, cleanup):
    def raise_at_return(frame, event, argument):
        if event == "return" and frame.f_code is xalog.FleetSnapshot.__init__.__code__:
            raise InjectedError

    cleanup.callback(sys.setprofile, None)
    sys.setprofile(raise_at_return)
    with pytest.raises(InjectedError):
        client.create_snapshot()
    assert count_free_snapshots(client) == 64


IDLE_AFTER_FORKS = """
import os, sys, time, xalog
client = xalog.Client(sys.argv[1], request_timeout=60)
client.get(b"a")
connection, deadline = client._channel._connection, time.monotonic() + 60
first_stream = connection.accepted
while connection.accepted is first_stream:
    assert time.monotonic() < deadline, "the idle parent has not reconnected"
    if os.fork() == 0:
        os._exit(0)
    os.wait()
    time.sleep(0.5)
assert client.get(b"a") is None
"""


def test_idle_parent_reconnects_between_forks(node):
    run_script(IDLE_AFTER_FORKS, node)
