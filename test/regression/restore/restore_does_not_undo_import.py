#!/usr/bin/python3
"""operator1-8: `restore --at` a time before an `import` does not undo it, if the key was written before that time.

--control: the key is written after that time.
"""
import datetime
import time

from cluster import (
    IS_CONTROL,
    check_equal,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("plan.dwg", make_content("intact"))
    site.run_command("import")
    if not IS_CONTROL:
        cluster.put_object("plan.dwg", make_content("damaged"))
    require(wait_until(lambda: ana.read_labels() == {"plan.dwg": "intact"}), "the share shows the intact file at restore_time")
    time.sleep(1.5)
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1.5)
    if IS_CONTROL:
        cluster.put_object("plan.dwg", make_content("damaged"))
    site.run_command("import")
    require(wait_until(lambda: ana.read_labels() == {"plan.dwg": "damaged"}), "the second import updates the file")
    site.run_command("restore", "/", "--at", restore_time)
    site.drain_saves()
    check_equal(ana.read_labels(), {"plan.dwg": "intact"}, "the share is as it was at restore_time")


run_scenario(run_test)
