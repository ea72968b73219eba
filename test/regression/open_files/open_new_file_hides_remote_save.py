#!/usr/bin/python3
"""lead-18: another site's save must appear within 30 s, although a new file of that name stays open."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestOpenNewFileHidesNoRemoteSave", "has-content theirs")
