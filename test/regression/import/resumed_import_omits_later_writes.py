#!/usr/bin/python3
"""operator1-3: the run after an interrupted `import` exits with 0, and omits every key that was written between the two runs.

--control: the first run is not interrupted.
"""
import signal
import threading
import time

from cluster import (
    IS_CONTROL,
    call_once,
    check_equal,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("plan.dwg", make_content("plan 1"))
    is_listed, may_continue = threading.Event(), threading.Event()

    def hold_request():
        is_listed.set()
        may_continue.wait(60)

    site.proxy.on_request = call_once(lambda line: line.startswith("HEAD /firm-files/plan.dwg"), hold_request)
    process = cluster.start_process(site.get_command("import"), f"{cluster.directory}/import.log")
    require(is_listed.wait(60), "import requests the metadata of plan.dwg")
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
        process.wait(60)
    may_continue.set()
    process.wait(60)
    time.sleep(2)
    cluster.put_object("plan.dwg", make_content("plan 2"))
    cluster.put_object("survey.dwg", make_content("survey"))
    check_equal(site.run_command("import").returncode, 0, "the second import succeeds")
    expected = {"plan.dwg": "plan 2", "survey.dwg": "survey"}
    wait_until(lambda: ana.read_labels() == expected)
    check_equal(ana.read_labels(), expected, "the share shows the keys that were written before the second import began")


run_scenario(run_test)
