#!/usr/bin/python3
"""tree-3: a package's save deletes the old directory first. Another office must never miss its files."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestPackageSaveThatDeletesFirstAppearsWhole", "B exists p.pkg/f")
