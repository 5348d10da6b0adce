"""Signal handlers that run inside a debugger's or a profiler's function."""

import sys
from contextlib import suppress

import pytest
from test_interruptions import InjectedError, interrupt_at, raise_injected_error

import xalog


@pytest.mark.xfail(
    sys.version_info < (3, 11),
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/python-block-skips-interrupted-call.md",
)
def test_caught_exception_of_a_trace_function_at_the_entry_of_a_write_prevents_a_partial_commit(client):
    transaction = client.begin_transaction()
    transaction.put(b"debit", b"1")
    with pytest.raises(InjectedError), interrupt_at(-1, raise_injected_error):
        transaction.increment(b"credit", 1)
    with suppress(xalog.AlreadyDecidedError):
        transaction.commit()
    assert client.get(b"debit") is None
