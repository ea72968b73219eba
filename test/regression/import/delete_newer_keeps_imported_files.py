#!/usr/bin/python3
"""operator2-3: `restore --delete-newer` to a time before an import leaves the imported files, names none of them and exits with 0.

--control: the objects are written after that time, instead of before it.
"""
import datetime
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("tower")
    ana.write_file("tower/plan.dwg", make_content("plan"))
    site.drain_saves()

    def put_objects():
        for key in ("tower/new.dwg", "tower/plan.dwg"):
            cluster.put_object(key, make_content("object"))

    if not IS_CONTROL:
        put_objects()
    time.sleep(1.5)
    expected, restore_time = ana.read_labels(), datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1.5)
    if IS_CONTROL:
        put_objects()
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: len(ana.read_labels()) == 3, 60), "both objects are imported")
    require(site.run_command("restore", "tower", "--at", restore_time, "--delete-newer").returncode == 0, "restore succeeds")
    check_equal(ana.read_labels(), expected, "the share has the files that it had at restore_time")


run_scenario(run_test)
