#!/usr/bin/python3
"""A name's unstored changes lose a race, and a stored conflict copy has the data of the last one. An earlier one was renamed there and back.

All of them, and the client's later saves, must reach the store (B2, B5). --control leaves the rename there and back out.
"""
from client_harness import (
    IS_CONTROL,
    check,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(server):
    alice, bob, carol = server.connect(0), server.connect(1), server.connect(1)
    bob.write_file("plan.dwg", make_content("plan"))
    server.wait_for_convergence()
    alice.read_file("plan.dwg")

    server.apply_fault("partition", "site02")
    carol.write_file("draft.dwg", make_content("draft", 8 << 20))  # Its upload keeps the conflict copy pending.
    if not IS_CONTROL:
        carol.rename("draft.dwg", "plan.dwg", replace=True)
        carol.rename("plan.dwg", "draft.dwg")
    else:
        carol.delete("plan.dwg")
    bob.write_file("plan.dwg", b"")
    alice.write_file("plan.dwg", make_content("alice 1"))
    server.drain(0)
    server.apply_fault("heal", "site02")
    require(wait_until(lambda: "plan (conflict site02).dwg" in carol.list_directory()), "site02 has lost the race")

    # Alice has not read Bob's second save, so site01 stores it under the name of the pending conflict copy.
    bob.write_file("plan.dwg", make_content("bob", 5000))
    require(wait_until(lambda: alice.list_directory()["plan.dwg"].size == 5000), "site01 lists Bob's second save")
    alice.write_file("plan.dwg", make_content("alice 2"))
    server.drain(0)
    carol.write_file("draft.dwg", make_content("draft 2"))

    result = server.run_command(1, "drain", "--timeout", "30s")
    is_drained = check(result.returncode == 0, "site02 drains within 30 s", result.stdout.strip())
    labels = get_labels(server.wait_for_convergence() if is_drained else server.connect(0).read_tree())
    check({"draft 2", "bob"} <= set(labels.values()), "site01 has Bob's later saves", labels)


run_scenario(run, "--sites", "2", "--no-delay", "--gateway-config", 'store.upload_limit = "8 Mbit/s"')
