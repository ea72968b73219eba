#!/usr/bin/python3
"""pairs8-2: a stored hot journal must not stay beside another office's racing commit while the journal's gateway is down."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestHotJournalGivesWayToACommitWhileItsGatewayIsDown", "C exists db-journal")
