import os
import socket
import sys

import pytest

import xalog


@pytest.mark.parametrize(
    ("application_name", "expected_suffix"),
    [(None, "booking.py"), ("réservation", "réservation"), ("a" * 100_000, "a" * 120)],
    ids=["default", "explicit", "long"],
)
def test_a_lock_conflict_names_the_process_of_the_holder(
    node, client, connect, monkeypatch, application_name, expected_suffix
):
    monkeypatch.setattr(sys, "argv", ["/opt/app/booking.py", "secret"])
    with connect(node.endpoint, application_name=application_name).begin_transaction() as transaction:
        transaction.get_for_update(b"key")
        with pytest.raises(xalog.LockConflictError) as conflict:
            client.get(b"key")
    expected_name = f"{os.getpid()}@{socket.gethostname()}/{expected_suffix}"[:120]
    assert conflict.value.blocking_client == expected_name
    assert f" of client {expected_name};" in str(conflict.value)
