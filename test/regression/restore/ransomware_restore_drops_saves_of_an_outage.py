#!/usr/bin/python3
"""The ransomware procedure silently drops the victim's own earlier saves if they were unstored when the attack renamed them.

--plain: restore with --delete-newer instead of --user.
--control: the outage ends, and the saves are stored, before the attack.
"""
from operator_harness import *


def run_test(cluster):
    mallory = cluster.connect(0, "mallory")
    mallory.make_directory("tower")
    mallory.write_file("tower/plan.dwg", make_content("plan of yesterday"))
    cluster.drain()

    cluster.apply_fault("partition", "site01")
    mallory.write_file("tower/plan.dwg", make_content("plan of the morning"))
    time.sleep(2)
    mallory.make_directory("bridge")
    expected = {"tower/plan.dwg": "plan of the afternoon", "bridge/deck.dwg": "new deck", "bridge/pier.dwg": "new pier"}
    for path, label in expected.items():
        mallory.write_file(path, make_content(label))
    time.sleep(5)
    if IS_CONTROL:
        cluster.apply_fault("heal", "site01")
        cluster.drain()

    attack_time = mark_time()
    for index, path in enumerate(expected):
        encrypted_path = f"{os.path.dirname(path)}/Xk3vQ{index}.locked"
        mallory.rename(path, encrypted_path)
        mallory.read_file(encrypted_path)
        mallory.write_file(encrypted_path, make_content("encrypted"))
    if not IS_CONTROL:
        cluster.apply_fault("heal", "site01")

    cluster.run_command(0, "block", "mallory")
    cluster.drain(delay=3)
    cluster.run_command(0, "restore", "/", "--at", attack_time, *(["--delete-newer"] if "--plain" in sys.argv else ["--user", "mallory"]))
    cluster.drain(delay=2)
    admin = cluster.connect(1, "admin")
    for path, label in expected.items():
        if not check_equal(admin.read_label(path), label, f"{path} has its last save from before the attack"):
            cluster.run_command(1, "versions", path)
    print("all of history:", {path: label for path, label in get_labels(admin.read_tree(".sitefs-versions")).items() if label in expected.values()})


run_scenario(run_test, "--sites", "2", "--no-delay")
