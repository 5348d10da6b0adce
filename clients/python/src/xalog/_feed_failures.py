"""Combines the members' failures to continue a change feed from one position.

A consumer discards its copy after HISTORY_EXPIRED, so that needs the answer of every member that may have the
records.
"""

from __future__ import annotations

from collections.abc import Sequence

from xalog._errors import XalogError, create_unavailable, decode_error
from xalog.v1 import xalog_pb2 as proto


class FeedFailures:
    def __init__(self, configured_addresses: Sequence[str]) -> None:
        self._configured_addresses = configured_addresses
        # By address, HISTORY_EXPIRED or DATA_CORRUPTED.
        self._refusals: dict[str, proto.Error] = {}
        # By address, the latest other failure.
        self._other_failures: dict[str, proto.Error] = {}
        self._last_address = ""

    def record_failure(self, address: str, error: proto.Error) -> None:
        """Raises error if no other member can answer differently."""
        self._last_address = address
        if error.code in (proto.ERROR_CODE_HISTORY_EXPIRED, proto.ERROR_CODE_DATA_CORRUPTED):
            self._refusals[address] = error
        elif error.code == proto.ERROR_CODE_STALE_STORE or error.retryable:
            self._other_failures[address] = error
        else:
            raise decode_error(error, address)

    def _list_stale_store_errors(self, addresses: Sequence[str]) -> list[XalogError]:
        return [
            decode_error(error, address)
            for address in addresses
            if (error := self._other_failures.get(address)) and error.code == proto.ERROR_CODE_STALE_STORE
        ]

    def find_final_refusal(self, reported_addresses: Sequence[str]) -> XalogError | None:
        """The refusal of every voter and configured learner, or STALE_STORE of every address."""
        configured_addresses = self._configured_addresses
        addresses = [*configured_addresses, *reported_addresses]
        if len(stale_store_errors := self._list_stale_store_errors(addresses)) == len(addresses):
            return stale_store_errors[0]
        required_addresses: set[str] = set()
        refused_addresses = set(self._refusals)
        for members in (error.members for error in self._refusals.values()):
            if len(configured_addresses) > 1 and members.voter_addresses:
                # The configured address may be an alias of the one that the member advertises.
                refused_addresses.add(members.own_address)
                required_addresses.update(members.voter_addresses)
                required_addresses.update(set(members.learner_addresses).intersection(configured_addresses))
            else:
                required_addresses.update(reported_addresses or configured_addresses)
        if not (self._refusals and required_addresses <= refused_addresses):
            return None
        # A repair can restore damaged records.
        address, error = min(
            self._refusals.items(), key=lambda item: item[1].code != proto.ERROR_CODE_DATA_CORRUPTED
        )
        return decode_error(error, address)

    def create_timeout_error(self) -> XalogError:
        """Retryable, unless most of the configured addresses have answered STALE_STORE."""
        stale_store_errors = self._list_stale_store_errors(self._configured_addresses)
        if 2 * len(stale_store_errors) > len(self._configured_addresses):
            return stale_store_errors[0]
        failures = self._other_failures | self._refusals
        if all(error.retryable for error in failures.values()):
            return decode_error(failures[self._last_address], self._last_address)
        reasons = "; ".join(f"{address}: {error.message}" for address, error in failures.items())
        error = create_unavailable(f"no member serves the change feed ({reasons})")
        return decode_error(error, "+".join(self._configured_addresses))
