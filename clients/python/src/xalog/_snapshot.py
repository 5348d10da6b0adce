"""Snapshots of one store or of a fleet. The stores carry the rule for branches in doubt."""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

from xalog._channel import Channel, convert_timeout
from xalog._errors import XalogError
from xalog._reader import Reader
from xalog._retry import run_with_retries
from xalog.v1 import xalog_pb2 as proto

if TYPE_CHECKING:
    from xalog._client import Client

DEFAULT_TIMEOUT = 600.0
_Response = TypeVar("_Response")


class FleetSnapshot:
    """The clients' stores at one instant, with each transaction whole or absent.

    `snapshot[client]` reads one store. It expires when none of its stores has been read for timeout seconds.
    """

    def __init__(self, clients: Sequence[Client], *, timeout: float = DEFAULT_TIMEOUT) -> None:
        if not clients:
            raise ValueError("clients is empty")
        timeout_ms = convert_timeout("timeout", timeout)
        if len(clients) > 1:
            # A read renews the other stores only once the renewal interval has passed.
            timeout_ms = min(timeout_ms + timeout_ms // 4, 2**32 - 1)
        channels = [client._channel for client in clients]
        self._leases, self._positions = run_with_retries(
            lambda: _create_leases(channels, timeout_ms), timeout=channels[0].request_timeout
        )
        self._snapshot_ids = {client: self._leases[client._channel] for client in clients}
        self._process_id = os.getpid()
        self._renewal_interval = timeout / 4
        self._renewal_time = time.monotonic()
        self.has_undecided_write = False
        """Whether a read has omitted the write of a branch in doubt that may be acknowledged already."""

    def __getitem__(self, client: Client) -> Snapshot:
        return Snapshot(self, client, self._snapshot_ids[client])

    def __enter__(self) -> FleetSnapshot:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Releases the snapshot, except in a forked child. An unreachable store does so at the timeout."""
        leases, self._leases = self._leases, {}
        if self._process_id == os.getpid():
            _release_leases(leases)

    def _renew_if_due(self) -> None:
        """A report may read one store for longer than the timeout before it reads the next."""
        if time.monotonic() - self._renewal_time < self._renewal_interval:
            return
        self._renewal_time = time.monotonic()
        for channel, snapshot_id in self._leases.items():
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

    def _run_operation(self, build_operation: Callable[[], proto.Operation]) -> proto.OperationResult:
        operation = build_operation()
        read = operation.get if operation.HasField("get") else operation.scan
        read.snapshot_id = self._snapshot_id
        self._fleet._renew_if_due()
        result = self._client._run_operation(lambda: operation)
        if result.has_undecided_write:
            self._fleet.has_undecided_write = True
        return result


def _create_leases(
    channels: Sequence[Channel], timeout_ms: int
) -> tuple[dict[Channel, int], dict[Channel, str]]:
    """Returns the snapshot's ID and its position on each store."""
    if len(set(channels)) < len(channels):
        raise ValueError("clients lists a client twice")
    # The stores hold commits during a round, so its requests wait for no connection and no other request.
    for channel in channels:
        channel.connect_to_leader()
    request = proto.CreateSnapshotRequest(store_count=len(channels), timeout_ms=timeout_ms)
    creations: dict[Channel, Callable[[], proto.CreateSnapshotResponse | XalogError]] = {}

    def collect_leases() -> dict[Channel, int]:
        results = {channel: wait_for_result() for channel, wait_for_result in creations.items()}
        return {
            channel: result.snapshot_id
            for channel, result in results.items()
            if not isinstance(result, XalogError)
        }

    try:
        for channel in channels:
            creations[channel] = channel.start_call(request, proto.CreateSnapshotResponse)
        responses: Sequence[proto.CreateSnapshotResponse | proto.AdvanceSnapshotResponse]
        responses = [_get_response(wait_for_result) for wait_for_result in creations.values()]
        while any(response.message for response in responses):
            advance = proto.AdvanceSnapshotRequest(messages=[response.message for response in responses])
            calls = [channel.start_call(advance, proto.AdvanceSnapshotResponse) for channel in channels]
            responses = [_get_response(wait_for_result) for wait_for_result in calls]
        positions = [response.position for response in responses]
        return collect_leases(), dict(zip(channels, positions, strict=True))
    except BaseException:
        _release_leases(collect_leases())
        raise


def _get_response(wait_for_result: Callable[[], _Response | XalogError]) -> _Response:
    if isinstance(result := wait_for_result(), XalogError):
        raise result
    return result


def _release_leases(leases: dict[Channel, int]) -> None:
    for channel, snapshot_id in leases.items():
        channel.try_call(proto.ReleaseSnapshotRequest(snapshot_id=snapshot_id), proto.ReleaseSnapshotResponse)
