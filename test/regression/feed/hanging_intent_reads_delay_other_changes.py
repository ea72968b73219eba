#!/usr/bin/python3
"""K32: 400 intents whose entry reads hang delay another change by over 30 s."""
from go_test import run_go_test

run_go_test("./internal/replication/feed", "TestFirstHangingEntryReadsDoNotDelayOtherIntents", "not within 30s: the outcome of a")
