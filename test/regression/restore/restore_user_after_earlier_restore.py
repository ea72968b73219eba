#!/usr/bin/python3
"""`restore --user` ignores every file that an earlier restore wrote, and reports that nothing is left to undo.

Case 1: the first restore had too late a time. Case 2: two accounts encrypted the same file.
--control: the first restore has the right time, and there is one account.
A restore that skips the file with exit code 3 also passes.
"""
from operator_harness import *


def save_edit(client, path, label):
    client.read_file(path)
    client.write_file(path, make_content(label))


def check_result(cluster, result, path):
    cluster.drain()
    label = cluster.connect(1, "admin").read_label(path)
    check(label == "good" or result.returncode == 3, f"{path} has its content from before the attack, or the exit code is 3", f"{label!r}, exit code {result.returncode}")


def run_test(cluster):
    alice, bob, mallory = cluster.connect(0, "alice"), cluster.connect(0, "bob"), cluster.connect(0, "mallory")
    for directory in ("tower", "bridge"):
        alice.make_directory(directory)
        alice.write_file(f"{directory}/plan.dwg", make_content("good"))
    cluster.drain()
    attack_time = mark_time()

    save_edit(mallory, "tower/plan.dwg", "encrypted")
    rename_time = mark_time()
    mallory.rename("tower/plan.dwg", "tower/plan.dwg.locked")
    cluster.drain()
    if not IS_CONTROL:
        cluster.run_command(0, "restore", "tower", "--at", rename_time, "--user", "mallory")
    check_result(cluster, cluster.run_command(0, "restore", "tower", "--at", attack_time, "--user", "mallory"), "tower/plan.dwg")

    save_edit(mallory, "bridge/plan.dwg", "encrypted")
    if not IS_CONTROL:
        save_edit(bob, "bridge/plan.dwg", "encrypted twice")
        cluster.run_command(0, "restore", "bridge", "--at", attack_time, "--user", "bob")
    check_result(cluster, cluster.run_command(0, "restore", "bridge", "--at", attack_time, "--user", "mallory"), "bridge/plan.dwg")


run_scenario(run_test, "--sites", "2", "--no-delay")
