#!/usr/bin/python3
"""review-3: compaction forgets who wrote published bytes, so a save that goes on over them reports nothing."""
from go_test import run_go_test

run_go_test("./internal/filesystem/openfile", "TestCompactionChangesNoMerge", "actual  : false")
