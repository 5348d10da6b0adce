"""Snapshots of one store or of a fleet. The stores carry the rule for branches in doubt."""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

from xalog._channel import Channel, convert_timeout
from xalog._errors import XalogError
from xalog._reader import OperationBuilder, Reader
from xalog._retry import run_with_retries
from xalog.v1 import xalog_pb2 as proto

if TYPE_CHECKING:
    from xalog._client import Client

DEFAULT_TIMEOUT = 600.0
_Response = TypeVar("_Response")
_Creation = Callable[[], proto.CreateSnapshotResponse | XalogError]


class FleetSnapshot:
    """The clients' stores at one instant, with each transaction whole or absent.

    `snapshot[client]` reads one store. It expires when none of its stores has been read for timeout seconds.
    """

    # None until `close` can run.
    _process_id: int | None = None

    def __init__(self, clients: Sequence[Client], *, timeout: float = DEFAULT_TIMEOUT) -> None:
        if not clients:
            raise ValueError("clients is empty")
        timeout_ms = convert_timeout("timeout", timeout)
        if len(clients) > 1:
            # A read renews the other stores only once the renewal interval has passed.
            timeout_ms = min(timeout_ms + timeout_ms // 4, 2**32 - 1)
        channels = [client._channel for client in clients]
        self._renewal_interval = timeout / 4
        self.has_undecided_write = False
        """Whether a read has omitted the write of a branch in doubt that may be acknowledged already."""
        self._leases = _Leases()
        self._process_id = os.getpid()

        def run_attempt() -> dict[Channel, str]:
            self._leases = _Leases()
            return _create_snapshots(self._leases, channels, timeout_ms)

        # A signal handler may raise between any two statements, so none follows this block.
        try:
            self._positions = run_with_retries(run_attempt, timeout=channels[0].request_timeout)
            self._snapshot_ids = {client: self._leases.snapshot_ids[client._channel] for client in clients}
            self._renewal_time = time.monotonic()
        except BaseException:
            self.close()
            raise

    def __getitem__(self, client: Client) -> Snapshot:
        return Snapshot(self, client, self._snapshot_ids[client])

    def __enter__(self) -> FleetSnapshot:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Releases the snapshot, except in a forked child. An unreachable store does so at the timeout."""
        if self._process_id == os.getpid():
            self._leases.release_snapshots()

    def _renew_if_due(self) -> None:
        """A report may read one store for longer than the timeout before it reads the next."""
        if time.monotonic() - self._renewal_time < self._renewal_interval:
            return
        self._renewal_time = time.monotonic()
        for channel, snapshot_id in self._leases.snapshot_ids.copy().items():
            empty_scan = proto.Scan(start_key=b"\0", end_key=b"\0", snapshot_id=snapshot_id)
            channel.try_call(
                proto.ReadRequest(operations=[proto.Operation(scan=empty_scan)]), proto.ReadResponse
            )


class Snapshot(Reader):
    """One store's rows at one instant. Reads take no lock, and raise SnapshotExpiredError after its end."""

    def __init__(self, fleet: FleetSnapshot, client: Client, snapshot_id: int) -> None:
        self._fleet = fleet
        self._client = client
        self._snapshot_id = snapshot_id

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """As in FleetSnapshot, for all of the snapshot's stores."""
        self._fleet.close()

    @property
    def has_undecided_write(self) -> bool:
        """As in FleetSnapshot."""
        return self._fleet.has_undecided_write

    @property
    def position(self) -> str:
        """From here, `Client.subscribe` has the store's later commits."""
        return self._fleet._positions[self._client._channel]

    def _run_operations(self, build_operations: OperationBuilder) -> Sequence[proto.OperationResult]:
        operations = build_operations()
        for operation in operations:
            read = operation.get if operation.HasField("get") else operation.scan
            read.snapshot_id = self._snapshot_id
        self._fleet._renew_if_due()
        results = self._client._run_operations(lambda: operations)
        if any(result.has_undecided_write for result in results):
            self._fleet.has_undecided_write = True
        return results


class _Leases:
    """Owns each snapshot from its request on, so that no exception of a signal handler loses one."""

    def __init__(self) -> None:
        self.snapshot_ids: dict[Channel, int] = {}
        self._creations: list[_Creation] = []
        self._is_released = False

    def start_creation(self, channel: Channel, request: proto.CreateSnapshotRequest) -> _Creation:
        def record_snapshot(response: proto.MultiplexResponse) -> None:
            if response.HasField("create_snapshot"):
                self.snapshot_ids[channel] = snapshot_id = response.create_snapshot.snapshot_id
                # release_snapshots sets the flag before it reads the IDs, so one of the two releases it.
                if self._is_released:
                    channel.send_without_waiting(proto.ReleaseSnapshotRequest(snapshot_id=snapshot_id))

        creation = channel.start_call(request, proto.CreateSnapshotResponse, record_snapshot)
        self._creations.append(creation)
        return creation

    def release_snapshots(self) -> None:
        """A second call completes one that was interrupted."""
        # The caller may close the client next, after which no response arrives.
        for wait_for_result in self._creations:
            wait_for_result()
        self._creations, self._is_released = [], True
        for channel, snapshot_id in self.snapshot_ids.copy().items():
            request = proto.ReleaseSnapshotRequest(snapshot_id=snapshot_id)
            channel.try_call(request, proto.ReleaseSnapshotResponse)
            self.snapshot_ids.pop(channel, None)


def _create_snapshots(leases: _Leases, channels: Sequence[Channel], timeout_ms: int) -> dict[Channel, str]:
    """Returns the snapshot's position on each store."""
    if len(set(channels)) < len(channels):
        raise ValueError("clients lists a client twice")
    # The stores hold commits during a round, so its requests wait for no connection and no other request.
    for channel in channels:
        channel.connect_to_leader()
    request = proto.CreateSnapshotRequest(store_count=len(channels), timeout_ms=timeout_ms)
    try:
        creations = [leases.start_creation(channel, request) for channel in channels]
        responses: Sequence[proto.CreateSnapshotResponse | proto.AdvanceSnapshotResponse]
        responses = [_get_response(wait_for_result) for wait_for_result in creations]
        while any(messages := [response.message for response in responses]):
            advance = proto.AdvanceSnapshotRequest(messages=messages)
            calls = [channel.start_call(advance, proto.AdvanceSnapshotResponse) for channel in channels]
            responses = [_get_response(wait_for_result) for wait_for_result in calls]
        return dict(zip(channels, [response.position for response in responses], strict=True))
    except XalogError:
        leases.release_snapshots()
        raise


def _get_response(wait_for_result: Callable[[], _Response | XalogError]) -> _Response:
    if isinstance(result := wait_for_result(), XalogError):
        raise result
    return result
