#!/usr/bin/python3
"""Two administrators resolve one conflict in opposite ways, one at a cut-off gateway. Both commands succeed, and one choice is undone with no report.

--control leaves the partition out, so the second command finds no conflict.
"""
from conflict_harness import *


def list_conflicts(cluster, site_index):
    return json.loads(cluster.run_command(site_index, "conflicts", "--json").stdout)


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 1)
    alice.write_file("project/plan.dwg", make_content("alice"))
    bob.write_file("project/plan.dwg", make_content("bob"))
    cluster.apply_fault("heal", 1)
    labels = cluster.wait_for_convergence("project")
    require(len(labels) == 2 and wait_until(lambda: list_conflicts(cluster, 0) and list_conflicts(cluster, 1)), "both sites list the conflict")
    conflict_id, choices, kept_labels = list_conflicts(cluster, 0)[0]["id"], {"original": labels.pop("plan.dwg"), "copy": labels.popitem()[1]}, set()
    if not IS_CONTROL:
        cluster.apply_fault("partition", 1)
    for site_index, (choice, label) in enumerate(choices.items()):
        result = cluster.run_command(site_index, "conflicts", "resolve", conflict_id, "--keep", choice)
        print(f"--keep {choice}: exit {result.returncode}: {result.stdout.strip()}")
        if result.returncode == 0:
            kept_labels.add(label)
        if IS_CONTROL:
            cluster.wait_for_convergence("project")
    require(kept_labels, "one resolution succeeds")
    cluster.apply_fault("heal", 1)
    labels = cluster.wait_for_convergence("project")
    check(kept_labels <= set(labels.values()) or list_conflicts(cluster, 0), f"each of {sorted(kept_labels)} has a name, or a conflict is reported", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
