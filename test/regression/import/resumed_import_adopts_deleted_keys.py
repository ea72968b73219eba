#!/usr/bin/python3
"""operator7-2 (E17): the run after an interrupted `import` adopts keys that were deleted before it began, and exits with 0.

One key gets a delete marker, and the only version of another is deleted. --control leaves out the interrupted run.
"""
import signal
import threading
import time

from cluster import IS_CONTROL, call_once, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    eve = site.connect("eve")
    cluster.put_object("plan.dwg", make_content("plan"))
    cluster.put_object("salaries.xlsx", make_content("salaries"))
    version_id = cluster.put_object("purged.dwg", make_content("purged"))
    if not IS_CONTROL:
        is_listed, may_continue = threading.Event(), threading.Event()

        def hold_request():
            is_listed.set()
            may_continue.wait(60)

        site.proxy.on_request = call_once(lambda line: line.startswith("HEAD /firm-files/plan.dwg"), hold_request)
        process = cluster.start_process(site.get_command("import"), f"{cluster.directory}/import.log")
        require(is_listed.wait(60), "import requests the metadata of plan.dwg")
        process.send_signal(signal.SIGINT)
        process.wait(60)
        may_continue.set()
        time.sleep(4)
    require(not eve.list_directory(), "nothing is imported yet")
    cluster.delete_version("salaries.xlsx", None)
    cluster.delete_version("purged.dwg", version_id)
    exit_status = site.run_command("import").returncode
    require(wait_until(lambda: eve.exists("plan.dwg")), "the share shows plan.dwg")
    time.sleep(3)
    labels = eve.read_labels()
    check(exit_status != 0 or labels == {"plan.dwg": "plan"}, "an import that exits with 0 skips the keys that were deleted before it began", labels)


run_scenario(run_test)
