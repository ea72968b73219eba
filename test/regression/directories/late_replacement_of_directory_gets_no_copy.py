#!/usr/bin/python3
"""core5-1: a stale device replaces a directory two hours after renaming it, and deletes the old one. The unread edit must get a copy."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestDirectoryThatIsReplacedAfterHoursCopiesAnUnreadEdit", "inline script: contents")
