#!/usr/bin/python3
"""Two offices write one named stream of a file. The earlier write gets no conflict copy.

--control writes two different streams.
"""
from conflict_harness import *

STREAMS = ("notes", "review" if IS_CONTROL else "notes")


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file("project/plan.dwg", make_content("base"))
    require(wait_until(lambda: bob.read_label("project/plan.dwg") == "base"), "the file reaches the second site")
    cluster.apply_fault("partition", 1)
    for client, stream in zip((alice, bob), STREAMS):
        client.write_file(f"project/plan.dwg:{stream}", make_content(client.user))
    cluster.apply_fault("heal", 1)
    labels = {f"{name}:{stream}": alice.read_label(f"project/{name}:{stream}") for name in cluster.wait_for_convergence("project") for stream in STREAMS}
    check({"alice", "bob"} <= set(labels.values()), "both writes are in a stream of a listed file", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
