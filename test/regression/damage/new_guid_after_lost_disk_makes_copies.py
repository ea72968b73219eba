"""edits1-10: after a lost disk, each get and put on new connections makes a copy. Control: no fault."""
import os

from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def reconnect_with_new_guid(client):
    client.socket.close()
    client.guid = os.urandom(8).hex()
    client.reconnect()


def test_new_guid_after_lost_disk_makes_copies(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.write_file("p/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.write_file("p/other.dwg", make_content("other"))
    cluster.wait_for_convergence("p")
    if not IS_CONTROL:
        cluster.apply_fault("empty-disk", 1)
    for index in range(3):
        reconnect_with_new_guid(bob)
        bob.read_file("p/plan.dwg")
        reconnect_with_new_guid(bob)
        bob.write_file("p/plan.dwg", make_content(f"edit{index}"))
        labels = cluster.wait_for_convergence("p")
    check(len(labels) <= 3, "a single user gets at most one copy", labels)


run_scenario(test_new_guid_after_lost_disk_makes_copies, "--sites", "2")
