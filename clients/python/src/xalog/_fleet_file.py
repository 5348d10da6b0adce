"""Parses the fleet file, as the crate xalog-fleet does. proto/fleet-file-cases.toml tests both."""

from __future__ import annotations

import bisect
import codecs
import ipaddress
import re
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

_MAX_FILE_SIZE = 1 << 20
_MAX_STORE_COUNT = 1024
_MAX_ADDRESS_COUNT = 16


class FleetFileError(ValueError):
    """The fleet file is unreadable or invalid. The message names the line."""


@dataclass(frozen=True)
class FleetStore:
    name: str
    store_id: str
    addresses: tuple[str, ...]


@dataclass
class _KeyViolationError(Exception):
    key_path: tuple[str | int, ...]
    reason: str


def read_contents(path: Path) -> bytes:
    with path.open("rb") as file:
        contents = file.read(_MAX_FILE_SIZE + 1)
    if len(contents) > _MAX_FILE_SIZE:
        raise OSError(f"the file has over {_MAX_FILE_SIZE} bytes")
    return contents


def parse_stores(path: Path, contents: bytes, previous: Mapping[str, FleetStore]) -> dict[str, FleetStore]:
    """Returns the stores by name. Refuses a change of the name or ID of one in previous."""
    # A program without a fleet file needs no TOML parser.
    import tomli

    def create_error(line_number: int, reason: str) -> FleetFileError:
        return FleetFileError(f'invalid fleet file "{path}", line {line_number}: {reason}')

    is_utf16 = contents.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = contents.decode("utf-16" if is_utf16 else "utf-8-sig", errors="replace")
    if match := re.search("[\0\ufffd]", text):
        raise create_error(text.count("\n", 0, match.start()) + 1, "invalid text; save the file as UTF-8")
    try:
        stores = _convert_document(tomli.loads(text), previous)
    except tomli.TOMLDecodeError as error:
        # Typographic quotes and no-break spaces look like the characters that TOML expects.
        match = re.search(r"[^\0-\x7f]", text.split("\n")[error.lineno - 1])
        hint = f"; the line has the character U+{ord(match[0]):04X}" if match else ""
        raise create_error(error.lineno, error.msg + hint) from None
    except RecursionError:
        raise create_error(1, "the file's values are nested too deeply") from None
    except _KeyViolationError as violation:
        raise create_error(_find_line_number(text, violation.key_path), violation.reason) from None
    if not stores:
        raise create_error(1, "the file has no [[store]]")
    return stores


def _find_line_number(text: str, key_path: tuple[str | int, ...]) -> int:
    """tomli reports no positions, so this searches for the first lines whose document has the key."""
    import tomli

    lines = text.split("\n")

    def has_key(line_count: int) -> bool:
        # The last line may be the start of a longer value.
        for end in range(line_count, len(lines) + 1):
            with suppress(tomli.TOMLDecodeError):
                value: Any = tomli.loads("\n".join(lines[:end]) + "\n")
                try:
                    for key in key_path:
                        value = value[key]
                except LookupError:
                    return False
                break
        return True

    return bisect.bisect_left(range(len(lines)), True, key=has_key)


def _quote_value(value: str) -> str:
    return f'"{ascii(value)[1:-1]:.100}"'


def _check_keys(table: Mapping[str, Any], known_keys: tuple[str, ...], expectation: str) -> None:
    for key in table:
        if key not in known_keys:
            reason = f"unknown key {_quote_value(key)}; expected {expectation}"
            raise _KeyViolationError((key,), f"{reason}, unless the file is for a later release")


def _is_address(address: str) -> bool:
    match = re.fullmatch(r"(?:\[([0-9A-Fa-f:.]+)\]|[A-Za-z0-9_.-]+):([1-9][0-9]{0,4})", address)
    if match and match[1]:
        try:
            ipaddress.IPv6Address(match[1])
        except ValueError:
            return False
    return match is not None and int(match[2]) < 2**16


def _convert_store(table: Mapping[str, Any]) -> FleetStore:
    def require(condition: object, key: str, reason: str) -> None:
        if key not in table:
            raise _KeyViolationError((), f"the store has no {key}")
        if not condition:
            raise _KeyViolationError((key,), reason)

    def get_string(key: str, pattern: str, expectation: str) -> str:
        require(isinstance(table.get(key), str), key, f"{key} must be a string in quotes")
        value: str = table[key]
        require(re.fullmatch(pattern, value), key, f"{key} is {_quote_value(value)}; expected {expectation}")
        return value

    _check_keys(table, ("name", "id", "addresses"), "name, id or addresses")
    name = get_string(
        "name",
        "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}",
        "an ASCII letter or digit, and then up to 63 letters, digits, '_', '.' or '-'",
    )
    store_id = get_string("id", "[0-9A-Fa-f]{32}", "32 hexadecimal digits")
    addresses: Any = table.get("addresses")
    require(
        isinstance(addresses, list)
        and 1 <= len(addresses) <= _MAX_ADDRESS_COUNT
        and all(isinstance(address, str) for address in addresses),
        "addresses",
        f'addresses must be a list of 1 to {_MAX_ADDRESS_COUNT} strings, such as ["a:7420", "b:7420"]',
    )
    for address in addresses:
        reason = f"address is {_quote_value(address)}; expected one HOST:PORT in each string"
        require(_is_address(address), "addresses", reason)
    return FleetStore(name, store_id.lower(), tuple(addresses))


def _convert_document(
    document: Mapping[str, Any], previous: Mapping[str, FleetStore]
) -> dict[str, FleetStore]:
    _check_keys(document, ("store",), "[[store]]")
    tables = document.get("store", [])
    if not (isinstance(tables, list) and all(isinstance(table, dict) for table in tables)):
        raise _KeyViolationError(("store",), "each store must start with [[store]], in double brackets")
    if len(tables) > _MAX_STORE_COUNT:
        raise _KeyViolationError(("store", _MAX_STORE_COUNT), f"the file has over {_MAX_STORE_COUNT} stores")
    stores: dict[str, FleetStore] = {}
    names_by_id: dict[str, str] = {}
    names_by_address: dict[str, str] = {}
    previous_names = {store.store_id: name for name, store in previous.items()}

    def add_store(store: FleetStore) -> None:
        name, store_id = store.name, store.store_id
        if name in stores:
            raise _KeyViolationError(("name",), f"the name {name} is used twice")
        if (other_name := names_by_id.setdefault(store_id, name)) != name:
            raise _KeyViolationError(("id",), f"the id {store_id} is also that of store {other_name}")
        for address in store.addresses:
            if owner_name := names_by_address.get(address.lower()):
                reason = f"the address {address} is already listed for store {owner_name}"
                raise _KeyViolationError(("addresses",), reason)
            names_by_address[address.lower()] = name
        if (known_id := previous.get(name, store).store_id) != store_id:
            reason = f"store {name} had the id {known_id}, which only a restart can change"
            raise _KeyViolationError(("id",), reason)
        if (known_name := previous_names.get(store_id, name)) != name:
            reason = f"store {store_id} had the name {known_name}, which only a restart can change"
            raise _KeyViolationError(("name",), reason)
        stores[name] = store

    for index, table in enumerate(tables):
        try:
            add_store(_convert_store(table))
        except _KeyViolationError as violation:
            raise _KeyViolationError(("store", index, *violation.key_path), violation.reason) from None
    return stores
