#!/usr/bin/python3
"""K32: two bursts of 400 intents whose entry reads hang delay the next change by over 30 s."""
from go_test import run_go_test

run_go_test("./internal/replication/feed", "TestHangingEntryReadsOfASecondBurstDoNotDelayOtherIntents", "not within 30s: the outcome of last")
