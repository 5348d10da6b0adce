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

    def has_refusal(self) -> bool:
        return bool(self._refusals)

    def _list_stale_store_errors(self, addresses: Sequence[str]) -> list[XalogError]:
        return [
            decode_error(error, address)
            for address in addresses
            if (error := self._other_failures.get(address)) and error.code == proto.ERROR_CODE_STALE_STORE
        ]

    def _has_members(self, error: proto.Error) -> bool:
        """False for a member of 0.3.0, and for one address, whose feed reads from no other member."""
        return len(self._configured_addresses) > 1 and bool(error.members.voter_addresses)

    def _list_member_reports(self) -> list[proto.GroupAddresses]:
        return [error.members for error in self._refusals.values() if self._has_members(error)]

    def _has_refused(self, address: str) -> bool:
        """A configured address may be an alias of the one that its member advertises."""
        return address in self._refusals or any(
            members.own_address == address for members in self._list_member_reports()
        )

    def _list_open_addresses(self) -> list[str]:
        """The configured addresses whose member may have the history."""
        return [
            address
            for address in self._configured_addresses
            if not (self._has_refused(address) or self._list_stale_store_errors([address]))
        ]

    def list_learners_to_query(self) -> list[str]:
        """A configured address that fails may be a learner's alias or a former member's.

        The learners' refusals show that it does not matter which.
        """
        if self._other_failures.keys().isdisjoint(self._list_open_addresses()):
            return []
        return [address for members in self._list_member_reports() for address in members.learner_addresses]

    def find_final_refusal(self, reported_addresses: Sequence[str]) -> XalogError | None:
        """The refusal of every voter and configured learner, or STALE_STORE of every address."""
        configured_addresses = self._configured_addresses
        addresses = [*configured_addresses, *reported_addresses]
        if len(stale_store_errors := self._list_stale_store_errors(addresses)) == len(addresses):
            return stale_store_errors[0]
        has_open_address = bool(self._list_open_addresses())
        required_addresses: set[str] = set()
        for error in self._refusals.values():
            if self._has_members(error):
                required_addresses.update(error.members.voter_addresses)
                required_addresses.update(
                    address
                    for address in error.members.learner_addresses
                    if has_open_address or address in configured_addresses
                )
            elif has_open_address:
                # Any configured address may be a learner's.
                return None
            else:
                required_addresses.update(reported_addresses or configured_addresses)
        if not (self._refusals and all(map(self._has_refused, required_addresses))):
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
        last_error = failures[self._last_address]
        if (
            all(error.retryable for error in failures.values())
            and last_error.code != proto.ERROR_CODE_NOT_LEADER
        ):
            return decode_error(last_error, self._last_address)
        reasons = "; ".join(f"{address}: {error.message}" for address, error in failures.items())
        error = create_unavailable(f"no member serves the change feed ({reasons})")
        return decode_error(error, "+".join(self._configured_addresses))
