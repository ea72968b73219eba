#!/usr/bin/python3
"""seeds-1500013269: an overwritten unflushed save must be reported or copied, also if its device opens the file again."""
from go_test import run_go_test

run_go_test("./internal/filesystem/openfile", "TestOverwrittenUnflushedSaveIsReportedAfterASecondOpen", "reported versions and conflict copies")
