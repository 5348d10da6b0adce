"""Name lookups that no connection attempt can cancel. See journal/names.md."""

from __future__ import annotations

import socket
import threading
import time

from xalog._errors import ConnectError, create_unavailable

# A connection attempt waits this long for a lookup, and then uses the previous answer.
_LOOKUP_WAIT_TIMEOUT = 0.05


class _Host:
    def __init__(self, address: str) -> None:
        self._address = address
        self._thread: threading.Thread | None = None
        self._start_time = 0.0
        self.target = ""
        """The latest IP addresses, in gRPC's syntax."""
        self.error_message = ""

    def start_lookup(self) -> threading.Thread:
        """Returns the pending lookup, if there is one. A thread is not alive in a forked child."""
        if not (self._thread and self._thread.is_alive()):
            self._thread = threading.Thread(target=self._run_lookup, name="xalog-name-lookup", daemon=True)
            self._start_time = time.monotonic()
            self._thread.start()
        return self._thread

    def has_result(self) -> bool:
        return bool(self.target or self.error_message)

    def wait_for_result(self) -> None:
        thread = self.start_lookup()
        thread.join(self._start_time + _LOOKUP_WAIT_TIMEOUT - time.monotonic() if self.has_result() else None)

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
