#!/usr/bin/python3
"""tree2-4: a move that races a directory's delete arrives in a snapshot. A delete that its site had seen must stay."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestMoveInASnapshotRestoresNoDeleteThatItsSiteHadSeen", "inline script: tree")
