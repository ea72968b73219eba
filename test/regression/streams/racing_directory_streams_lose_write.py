#!/usr/bin/python3
"""Two offices write one named stream of a directory during an outage. One content is in no stream, file or report afterwards (B13, C20).

--control writes two streams with different names.
"""
from client_harness import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until

STREAMS = ["project:notes", "project:other" if IS_CONTROL else "project:notes"]


def run(server):
    clients = server.connect_all()
    clients[0].make_directory("project")
    require(wait_until(lambda: clients[1].exists("project")), "the directory reaches the second site")
    server.apply_fault("partition", "site01", "site02")
    for client, stream, label in zip(clients, STREAMS, ["alice", "bob"]):
        client.write_file(stream, make_content(label, 100))
    server.apply_fault("heal", "site01", "site02")
    contents = [*server.wait_for_convergence().values(), *map(clients[0].read_file, STREAMS)]
    labels, report = set(map(get_label, contents)), server.get_conflict_report()
    check({"alice", "bob"} <= labels or "project" in report, "both writes are kept, or one is reported", (labels, report))


run_scenario(run, "--sites", "2", "--no-delay")
