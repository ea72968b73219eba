#!/usr/bin/python3
"""tree2-4: two moves that race a delete arrive in a snapshot. A delete that their site had seen must stay."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestTwoMovesInASnapshotRestoreNoDeleteThatTheirSiteHadSeen", "inline script: tree")
