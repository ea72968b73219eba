#!/usr/bin/python3
"""storage-2: a file with an unreadable base is renamed, and its old name is saved again. Other offices must list both files."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRenamedFileWithAnUnreadableBaseKeepsAName", "A count")
