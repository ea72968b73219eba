#!/usr/bin/python3
"""presence-1: when the sequencers fail, an office forgets the others' open documents for some seconds. With --control they stay up."""
from go_test import run_go_test

run_go_test("./internal/replication/presence", "TestDocumentsStayListedWhenTheSequencersFail", "the open document is not listed")
