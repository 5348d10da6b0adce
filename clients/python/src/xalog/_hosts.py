"""Name lookups that no connection attempt can cancel. See journal/names.md."""

from __future__ import annotations

import _thread
import math
import os
import socket
import time
from collections.abc import Callable

from xalog._errors import ConnectError, create_unavailable

# A connection attempt waits this long for a lookup, and then uses the previous answer.
_LOOKUP_WAIT_TIMEOUT = 0.05


class _Lookup:
    """Unlike a Thread, it stays consistent if a signal handler's exception interrupts a caller."""

    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self._process_id = os.getpid()
        self._is_finished = False
        self._completion_lock = _thread.allocate_lock()
        self._completion_lock.acquire()

    def run_function(self, function: Callable[[], None]) -> None:
        try:
            function()
        finally:
            self._is_finished = True
            self._completion_lock.release()

    def is_pending(self) -> bool:
        """A forked child lacks the lookup's thread."""
        return not self._is_finished and self._process_id == os.getpid()

    def wait_until(self, deadline: float) -> None:
        # Each wait is bounded, because an interrupted waiter may keep the lock.
        while self.is_pending() and (timeout := deadline - time.monotonic()) > 0:
            if self._completion_lock.acquire(timeout=min(timeout, _LOOKUP_WAIT_TIMEOUT)):
                self._completion_lock.release()


class _Host:
    def __init__(self, address: str) -> None:
        self._address = address
        self._lookup: _Lookup | None = None
        self.target = ""
        """The latest IP addresses, in gRPC's syntax."""
        self.error_message = ""

    def start_lookup(self) -> _Lookup:
        """Returns the pending lookup, if there is one."""
        lookup = self._lookup
        if not (lookup and lookup.is_pending()):
            lookup = _Lookup()
            _thread.start_new_thread(lookup.run_function, (self._run_lookup,))
            self._lookup = lookup
        return lookup

    def has_result(self) -> bool:
        return bool(self.target or self.error_message)

    def wait_for_result(self) -> None:
        lookup = self.start_lookup()
        lookup.wait_until(lookup.start_time + _LOOKUP_WAIT_TIMEOUT if self.has_result() else math.inf)

    def _run_lookup(self) -> None:
        name, _, port = self._address.rpartition(":")
        try:
            entries = socket.getaddrinfo(name.strip("[]"), int(port), type=socket.SOCK_STREAM)
        except (OSError, ValueError, OverflowError) as error:
            self.error_message = f"cannot look up host {name!r}: {error}"
        else:
            # A target has one family, and gRPC opens an IPv4 socket for a mapped address if it must.
            self.target = "ipv6:" + ",".join(
                f"[{'::ffff:' if family == socket.AF_INET else ''}{address[0]}]:{address[1]!r}"
                for family, _, _, _, address in entries
            )


class HostCache:
    """For one client. An outdated address may belong to another store, which only a pinned ID detects."""

    def __init__(self) -> None:
        self._hosts: dict[str, _Host] = {}

    def poll_first_lookup(self, address: str) -> bool:
        """Returns whether resolve_target would return without a long wait."""
        host = self._hosts.setdefault(address, _Host(address))
        if not host.has_result():
            host.start_lookup()
        return host.has_result()

    def resolve_target(self, address: str) -> str:
        host = self._hosts.setdefault(address, _Host(address))
        host.wait_for_result()
        if not host.target:
            raise ConnectError(create_unavailable(host.error_message))
        return host.target
