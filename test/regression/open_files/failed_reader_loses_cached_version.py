#!/usr/bin/python3
"""K27: a user whose read of an arriving version has failed cannot read the cached version in the outage."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestUserWithAFailedReadKeepsTheCachedVersion", "B read f")
