#!/usr/bin/python3
"""check-10: without heartbeats that stop, an open of a cached file waits for over 5 s in an outage that begins during its fetch."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestOpenGetsTheCachedVersionWithin5SecondsWithoutHeartbeats", "late open")
