#!/usr/bin/python3
"""saves9-1: a database without a rollback journal reads the header that another office has changed, and reuses a page of that office unread."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestUnreadPageReuseMakesNoCopy", "expected: 0")
