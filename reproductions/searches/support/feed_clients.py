"""Reads one commit with each client."""

import os
import re

import xalog


def read_with_each_client(fixture, endpoint, position, store_id=None):
    """By client, the first key or the error. The command of 0.3.0 runs if XALOG_BIN_FORMAT_4 is set."""
    results = {}
    try:
        with xalog.Client(endpoint, store_id=store_id, request_timeout=8) as client, client.subscribe(position) as feed:
            results["Python"] = next(feed).changes[0].key.decode()
    except xalog.XalogError as error:
        results["Python"] = error.code.name
    for name, binary in [("command", fixture.binary), ("command of 0.3.0", os.environ.get("XALOG_BIN_FORMAT_4"))]:
        if binary:
            result = fixture.run_command(
                "changes",
                "--endpoint",
                endpoint,
                "--from",
                position,
                "--limit",
                1,
                "--timeout",
                "8s",
                *(["--store-id", store_id] if store_id else []),
                binary=binary,
            )
            match = re.search(r"\tput\t([^\t]+)", result.stdout)
            results[name] = match[1] if match else f"exit status {result.returncode}"
    return results
