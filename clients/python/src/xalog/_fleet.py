"""The clients of a fleet file's stores.

The file is read again when it is needed, and not by a thread, so nothing has to survive a fork. No lock is
taken, because a signal handler may use the fleet: each change is one operation on a dictionary.
"""

from __future__ import annotations

import logging
import os
import time
from pathlib import Path

from xalog._client import Client
from xalog._errors import raise_if_handler_error
from xalog._fleet_file import FleetFileError, FleetStore, parse_stores, read_contents
from xalog._transport import TlsFiles

_LOGGER = logging.getLogger("xalog")
_RELOAD_INTERVAL = 0.5


class _StoreTable:
    """Has no reference to a client, whose connection would otherwise keep it from being finalized."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._stores: dict[str, FleetStore] = {}
        self._contents: bytes | None = None
        self._failure: str | None = None
        self.reload()
        # A pipe is read only once.
        self._reload_time = time.monotonic() + (_RELOAD_INTERVAL if path.is_file() else float("inf"))

    def reload(self) -> None:
        try:
            contents = read_contents(self.path)
        except OSError as error:
            raise_if_handler_error(error)
            reason = error.strerror or error
            raise FleetFileError(f'cannot read the fleet file "{self.path}": {reason}') from None
        if contents != self._contents:
            previous = self._stores.copy()
            stores = parse_stores(self.path, contents, previous)
            if names := [name for name in previous if name not in stores]:
                _LOGGER.warning(
                    'the fleet file "%s" lacks %s, which stay in use until a restart', self.path, names
                )
            self._stores.update(stores)
            self._contents = contents

    def get_stores(self) -> dict[str, FleetStore]:
        if time.monotonic() >= self._reload_time:
            self._reload_time = time.monotonic() + _RELOAD_INTERVAL
            try:
                self.reload()
                self._failure = None
            except FleetFileError as error:
                if str(error) != self._failure:
                    _LOGGER.warning("the previous stores stay in use: %s", error)
                self._failure = str(error)
        return self._stores


class Fleet:
    """The stores of the fleet file at path, by default $XALOG_FLEET. The other arguments are `Client`'s.

    New stores and addresses take effect within half a second. An invalid file changes nothing, and is logged.
    """

    def __init__(
        self,
        path: str | os.PathLike[str] | None = None,
        *,
        tls: TlsFiles | None = None,
        request_timeout: float = 10.0,
        lock_timeout: float = 1.0,
        application_name: str | None = None,
    ) -> None:
        if not (path := os.environ.get("XALOG_FLEET") if path is None else path):
            raise FleetFileError("path is empty, or is None while XALOG_FLEET is unset")
        self._table = table = _StoreTable(Path(path).absolute())
        self._clients: dict[str, Client] = {}
        self._is_closed = False

        def create_client(name: str) -> Client:
            store = table.get_stores()[name]
            client = Client(
                "+".join(store.addresses),
                store_id=store.store_id,
                tls=tls,
                request_timeout=request_timeout,
                lock_timeout=lock_timeout,
                application_name=application_name,
            )
            client._channel.set_address_source(lambda: table.get_stores()[name].addresses)
            return client

        self._create_client = create_client
        # Checks the arguments. A client connects only at its first request.
        self.get_client(self.list_store_names()[0])

    def __enter__(self) -> Fleet:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        for client in self._clients.copy().values():
            client.close()

    def reload(self) -> None:
        """Applies the file now, or raises FleetFileError and changes nothing."""
        self._table.reload()

    def list_store_names(self) -> list[str]:
        """In the order in which they were first loaded."""
        return list(self._table.get_stores())

    def get_client(self, name: str) -> Client:
        """Returns the same client at each call. Raises KeyError if the file has no such store."""
        if name not in self._clients:
            if name not in (names := self.list_store_names()):
                known_names = ", ".join(names[:10]) + (f" and {len(names) - 10} more" if names[10:] else "")
                raise KeyError(
                    f'the fleet file "{self._table.path}" has no store "{name}"; it has {known_names}'
                )
            self._clients.setdefault(name, self._create_client(name))
            if self._is_closed:
                self.close()
        return self._clients[name]
