#!/usr/bin/python3
"""feed2-3: both sides of a fork make a directory of one name. The repair moves one side's files to the root, and drops its subdirectories' names.

--control gives the two directories different names.
"""
from cluster import IS_CONTROL, check_equal, make_content, run_scenario, wait_until
from fork_harness import delete_new_batches, restore_batches


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ben = oslo.connect("ben")
    ben.make_directory("staff")
    ben.set_acl("staff", ["ana", "ben"])
    oslo.drain_saves()
    oslo.stop_gateway()
    ana = london.connect("ana")
    wait_until(lambda: ana.exists("staff"), 30)
    common_batches = cluster.list_versions(".sitefs/feed/")
    ana.make_directory("staff/2026" if IS_CONTROL else "staff/2027")
    london.drain_saves()
    london.stop_gateway()
    lost_batches = delete_new_batches(cluster, common_batches)
    oslo.start_gateway()
    ben = oslo.connect("ben")
    ben.make_directory("staff/2027")
    ben.make_directory("staff/2027/reviews")
    expected = {"staff/2027/salaries.txt": "salaries", "staff/2027/reviews/eve.txt": "review"}
    for path, label in expected.items():
        ben.write_file(path, make_content(label))
    oslo.drain_saves()
    oslo.stop_gateway()
    restore_batches(cluster, lost_batches)
    oslo.run_command("rebuild-index")
    oslo.start_gateway()
    ben, eve = oslo.connect("ben"), oslo.connect("eve")
    wait_until(lambda: ben.read_labels() == expected, 15)
    check_equal(ben.read_labels(), expected, "the files after the repair")
    check_equal({name: eve.read_labels(name) for name in eve.list_directory("") if name != "staff"}, {}, "what eve, who may not open staff, can list")


run_scenario(run_test)
