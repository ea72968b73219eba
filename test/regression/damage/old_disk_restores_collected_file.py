#!/usr/bin/python3
"""K43: a pending save is stored, a user deletes its file, and `gc` collects it. An image of the disk from before that stores the save again.

--control runs `gc` with the default retention.
"""
import time

from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file("project/index.txt", make_content("index"))
    expected = cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 0)
    alice.write_file("project/plan.dwg", make_content("alice"))
    cluster.apply_fault("snapshot-disk", 0)
    cluster.apply_fault("heal", 0)
    require(cluster.wait_for_convergence("project") == {**expected, "plan.dwg": "alice"}, "the save reaches the second site")
    require(bob.read_label("project/plan.dwg") == "alice", "bob reads the file")
    bob.delete("project/plan.dwg")
    require(cluster.wait_for_convergence("project") == expected, "the delete reaches the first site")
    time.sleep(2)

    def collect_versions():
        result = cluster.run_command(1, "gc", "--timeout", "60s", *([] if IS_CONTROL else ["--retention", "1s", "--handoff-retention", "1s", "--force"]))
        print(result.stdout)
        return result.returncode == 0 and ("Deleted 0 versions" in result.stdout) == IS_CONTROL

    require(wait_until(collect_versions, 120), "gc deletes the save only with the short retention")
    cluster.apply_fault("old-disk", 0)
    actual = cluster.wait_for_convergence("project")
    check(actual == expected, f"the directory stays {expected}", actual)


run_scenario(run_test, "--sites", "2", "--no-delay")
