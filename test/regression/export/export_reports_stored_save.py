#!/usr/bin/python3
"""operator10-10: after `drain` in every office, `export` exits with 3 and reports a stored save as unstored.

The site's status object still lists the save, and another office has renamed the file since. The site is stopped after its `drain`, so no
later status corrects the list. --control omits the rename.
"""
import threading
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    is_released = threading.Event()
    oslo.proxy.on_request = lambda line: line.startswith("PUT /firm-files/.sitefs/entries/") and is_released.wait(60)
    oslo.connect("ben").write_file("plan.dwg", make_content("plan"))
    require(wait_until(lambda: "plan.dwg" in london.run_command("unstored", "oslo", is_quiet=True).stdout, 50, 0.5), "oslo lists the save as unstored")
    is_released.set()
    oslo.drain_saves()
    oslo.stop_gateway()
    ana = london.connect("ana")
    require(wait_until(lambda: ana.read_labels() == {"plan.dwg": "plan"}), "london has the save")
    if not IS_CONTROL:
        ana.rename("plan.dwg", "plan-final.dwg")
    london.drain_saves()
    time.sleep(20)
    result = london.run_command("export", f"{cluster.directory}/archive")
    check(result.returncode == 0, "the complete export exits with 0", result.returncode)
    output = london.run_command("unstored", "oslo").stdout
    check("plan.dwg" not in output, "`sitefs unstored` does not list the stored save")


run_scenario(run_test)
