#!/usr/bin/python3
"""history10-5 (B13, C13): two offices save a file and its named stream. After each has saved the data again, one stream write is in no file.

The race leaves Ana's stream in her conflict copy. The copy of her later save, which has Ben's merged stream, then replaces it.
With --control, Ben does not save again.
"""
from testlib import IS_CONTROL, OPEN, check, json, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, observer, ben = cluster.connect("site01", "ana"), cluster.connect("site01"), cluster.connect("site02", "ben")
    ana.write_file("plan.dwg", make_content("base"))
    cluster.drain()
    require(wait_until(lambda: ben.read_label("plan.dwg") == "base"), "plan.dwg reaches site02")
    cluster.apply_fault("partition", "site01")
    for client in ana, ben:
        client.write_file("plan.dwg:notes", make_content(client.user))
        client.write_file("plan.dwg", make_content(f"{client.user} 1"), OPEN)
    cluster.drain("site02")
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    ana.write_file("plan.dwg", make_content("ana 2"), OPEN)
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        ben.write_file("plan.dwg", make_content("ben 2"), OPEN)
    cluster.wait_for_convergence()
    notes = {name: observer.read_label(f"{name}:notes") for name in observer.list_directory()}
    is_reported = any(report["kind"] != "conflict_copy" for report in json.loads(cluster.run_command("site01", "conflicts", "--json").stdout) or [])
    check({"ana", "ben"} <= set(notes.values()) or is_reported, "both stream writes are in a listed file, or the loss is reported", notes)


run_scenario(run_test, "--sites", "2", "--no-delay")
