#!/usr/bin/python3
"""order-3: at 2 s for each store request, saves that keep a backup must appear within 30 s (F10)."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestSavesWithBackupsStayFreshOnASlowStore", "a read takes another 2 s")
