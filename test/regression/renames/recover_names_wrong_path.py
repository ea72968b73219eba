#!/usr/bin/python3
"""operator2-9: if a directory was deleted and made again, `conflicts recover` names a path in it but writes the file elsewhere (O14).

--control: the directory is not replaced.
"""
from operator_harness import IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario, wait_until


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(0, "bob")
    alice.make_directory("tower")
    alice.write_file("tower/plan.dwg", make_content("version 1"))
    cluster.drain()
    alice.write(alice.open("tower/plan.dwg", READ_WRITE), b"cut off\n")
    alice.socket.close()
    if not wait_until(lambda: cluster.query_json(0, "conflicts"), 60):
        raise RuntimeError("no cut-off save is reported within 60 s")
    if not IS_CONTROL:
        bob.read_tree()
        bob.delete_tree("tower")
        cluster.drain()
        bob.make_directory("tower")
    cluster.drain()
    path = cluster.query_json(0, "conflicts", "recover", cluster.query_json(0, "conflicts")[0]["id"])["path"]
    cluster.drain()
    labels = get_labels(bob.read_tree())
    check(labels.get(path) == "cut off", f"the recovered file is at {path}", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
