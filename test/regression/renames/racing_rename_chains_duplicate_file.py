#!/usr/bin/python3
"""lead-19: two offices each rename one file twice during a partition. Exactly one file must remain."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestRacingRenamesLeaveOneFile", "inline script: A count")
