"""Snapshots of one store or of a fleet. The stores carry the rule for branches in doubt."""

from __future__ import annotations

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from xalog._channel import Channel, convert_timeout
from xalog._reader import Reader
from xalog._retry import run_with_retries
from xalog.v1 import xalog_pb2 as proto

if TYPE_CHECKING:
    from xalog._client import Client

DEFAULT_TIMEOUT = 600.0


class FleetSnapshot:
    """The clients' stores at one instant, with each transaction whole or absent.

    `snapshot[client]` reads one store. It expires when none of its stores has been read for timeout seconds.
    """

    def __init__(self, clients: Sequence[Client], *, timeout: float = DEFAULT_TIMEOUT) -> None:
        if not clients:
            raise ValueError("clients is empty")
        timeout_ms = convert_timeout("timeout", timeout)
        channels = [client._channel for client in clients]
        self._leases, self._positions = run_with_retries(
            lambda: _create_leases(channels, timeout_ms), timeout=channels[0].request_timeout
        )
        self._snapshot_ids = {client: self._leases[client._channel] for client in clients}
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
        """Releases the snapshot. A store that is not reached does so at the timeout."""
        leases, self._leases = self._leases, {}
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
    leases: dict[Channel, int] = {}
    positions: dict[Channel, str] = {}

    def create_snapshot(channel: Channel) -> bytes:
        request = proto.CreateSnapshotRequest(store_count=len(channels), timeout_ms=timeout_ms)
        response = channel.call(request, proto.CreateSnapshotResponse)
        leases[channel], positions[channel] = response.snapshot_id, response.position
        return response.message

    def advance_snapshot(channel: Channel) -> bytes:
        response = channel.call(
            proto.AdvanceSnapshotRequest(messages=messages), proto.AdvanceSnapshotResponse
        )
        positions[channel] = response.position
        return response.message

    try:
        # The stores hold commits during a round, so its requests must not wait for each other.
        with ThreadPoolExecutor(len(channels)) as executor:
            messages = list(executor.map(create_snapshot, channels))
            while any(messages):
                messages = list(executor.map(advance_snapshot, channels))
    except BaseException:
        _release_leases(leases)
        raise
    return leases, positions


def _release_leases(leases: dict[Channel, int]) -> None:
    for channel, snapshot_id in leases.items():
        channel.try_call(proto.ReleaseSnapshotRequest(snapshot_id=snapshot_id), proto.ReleaseSnapshotResponse)
