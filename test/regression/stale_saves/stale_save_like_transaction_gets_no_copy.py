#!/usr/bin/python3
"""saves9-2: the three stale saves that look like a transaction of a database need a conflict copy."""
from go_test import run_go_test

run_go_test("./internal/filesystem/conflict", "TestStaleSaveLikeATransactionGetsACopy", "missing copy")
