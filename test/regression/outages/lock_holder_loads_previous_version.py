#!/usr/bin/python3
"""listed-lock-1: two offices take turns by lock file. After the lock file has disappeared, its next holder must load the last save.

The new version lacks 45 MiB at 30 Mbit/s. With --control it lacks 1 MiB.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store(), cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=["--mbit", "30", "--round-trip", "40ms"])
    ana, ben = london.connect(), paris.connect("ben")
    path, lock_path = "plan.odt", ".~lock.plan.odt#"
    ana.write_file(path, make_content("v1", 2 * MIB))
    require_condition(wait_until(lambda: get_label(ben.read_file(path)) == "v1"), "paris reads v1")
    ana.write_file(lock_path, b"ana")
    require_condition(wait_until(lambda: lock_path in ben.list_directory()), "paris lists the lock file")
    ana.write_file("save.tmp", make_content("v2", (1 if IS_CONTROL else 45) * MIB))
    ana.rename("save.tmp", path, True)
    ana.delete(lock_path)
    require_condition(wait_until(lambda: lock_path not in ben.list_directory(), 60), "the lock file disappears")
    ben.write_file(lock_path, b"ben")
    loaded = ben.read_file(path)
    check_condition(get_label(loaded) == "v2", "the next holder of the lock file loads v2", get_label(loaded))
    time.sleep(5)
    ben.write_file(path, b"edit of " + loaded), ben.delete(lock_path)
    paris.drain(), time.sleep(4)
    labels = {name: get_label(ana.read_file(name, 0, 100)) for name in ana.list_directory()}
    check_condition(labels == {path: "edit of v2"}, "the turns make no conflict copy", labels)


run_scenario(run_test)
