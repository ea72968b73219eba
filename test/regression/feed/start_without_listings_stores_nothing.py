#!/usr/bin/python3
"""backups1-9: the saves of a gateway that starts while listings fail reach no other site. With --control they fail after its start."""
from go_test import run_go_test

run_go_test("./test/scenarios", "TestGatewayThatStartsWithoutListingsStoresSaves", "actual: v2")
