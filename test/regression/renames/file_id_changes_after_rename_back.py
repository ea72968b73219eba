#!/usr/bin/python3
"""Behind a backlog, a file is renamed, renamed back and saved. Its file ID changes when that is stored (S7).

--control: the files are not renamed.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    paths = [f"project{index}/plan.dwg" for index in range(120)]
    for path in paths:
        alice.make_directory(os.path.dirname(path))
        alice.write_file(path, make_content("first"))
    cluster.drain()
    file_ids = {path: alice.get_metadata(path).file_id for path in paths}
    cluster.apply_fault("partition", "site01")
    for path in paths:
        if not IS_CONTROL:
            other_path = path.replace("plan", "other")
            alice.rename(path, other_path)
            alice.rename(other_path, path)
        alice.read_file(path)
        alice.write_file(path, make_content("second"))
    cluster.apply_fault("heal", "site01")
    cluster.drain()
    check_equal(sum(alice.get_metadata(path).file_id != file_ids[path] for path in paths), 0, "no file ID has changed once the saves are stored")


run_scenario(run_test, "--no-delay", "--sites", "1")
