#!/usr/bin/python3
"""K8: three distant offices without a sequencer edit the same files 28 times a second. Each save must be stored within 30 s."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestContestedFilesOfABusyDirectoryStayFresh", "a contested save was pending")
