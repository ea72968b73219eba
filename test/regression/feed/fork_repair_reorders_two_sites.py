#!/usr/bin/python3
"""feed2-4: two sites work in one new directory on the replaced side of a fork. Each republishes only its own records, so their order is lost.

--control makes all those changes at one site.
"""
from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until
from fork_harness import delete_new_batches, restore_batches


def run_test(cluster):
    london, oslo, rome = (cluster.add_site(name) for name in ("london", "oslo", "rome"))
    for site in oslo, rome:
        site.stop_gateway()
    common_batches = cluster.list_versions(".sitefs/feed/")
    london.connect("ana").make_directory("london")
    london.drain_saves()
    london.stop_gateway()
    lost_batches = delete_new_batches(cluster, common_batches)
    for site in oslo, rome:
        site.start_gateway()
    oslo.connect("ben").make_directory("tower")
    oslo.drain_saves()
    colleague_site = oslo if IS_CONTROL else rome
    ana = colleague_site.connect("ana")
    require(wait_until(lambda: ana.exists("tower"), 30), "the colleague sees tower")
    ana.make_directory("tower/plans")
    ana.write_file("tower/plans/level1.dwg", make_content("level1"))
    ana.write_file("tower/brief.txt", make_content("brief"))
    colleague_site.drain_saves()
    for site in oslo, rome:
        site.stop_gateway()
    restore_batches(cluster, lost_batches)
    for site in oslo, rome:
        site.run_command("rebuild-index")
    for site in rome, oslo:
        site.start_gateway()
        site.drain_saves()
    ben, expected = oslo.connect("ben"), {"tower/plans/level1.dwg": "level1", "tower/brief.txt": "brief"}
    wait_until(lambda: ben.read_labels() == expected, 15)
    check_equal(ben.read_labels(), expected, "the files after the repair")
    check_equal(sorted(ben.list_directory("")), ["london", "tower"], "the directories after the repair")


run_scenario(run_test)
