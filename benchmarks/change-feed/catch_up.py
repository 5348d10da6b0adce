#!/usr/bin/env python3
"""Reads every change of COMMIT_COUNT commits. Arguments: ENDPOINT POSITION COMMIT_COUNT."""

import itertools
import sys

import xalog

endpoint, position, commit_count = sys.argv[1:]
with xalog.Client(endpoint) as client, client.subscribe(position) as feed:
    commits = itertools.islice(feed, int(commit_count))
    print(sum(len(change.key) + len(change.value or b"") for commit in commits for change in commit.changes))
