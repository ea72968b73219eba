#!/usr/bin/python3
"""seeds-35001321: an unflushed save that a device with its own unflushed rewrite reads and overwrites must be reported or copied."""
from go_test import run_go_test

run_go_test("./internal/filesystem/openfile", "TestUnflushedSaveBetweenTwoRewritesIsReported", "reported versions and conflict copies")
