#!/usr/bin/python3
"""operator1-5: a gateway that is stopped during its first catch-up blocks `gc` without a time limit, and `retire` does not know its site.

--control: the gateway is stopped after its first status report.
"""
import threading
import time

from cluster import (
    BIN_DIRECTORY,
    IS_CONTROL,
    Site,
    check_equal,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")
    for label in "version 1", "version 2":
        ana.write_file("plan.dwg", make_content(label))
        london.drain_saves()
    trial, is_catching_up = Site(cluster, "trial", "firm-files", BIN_DIRECTORY, ""), threading.Event()

    def delay_catch_up(request_line):
        if "/snapshots/" in request_line or "/feed/" in request_line:
            is_catching_up.set()
            time.sleep(0 if IS_CONTROL else 30)

    trial.proxy.on_request = delay_catch_up
    trial.process = cluster.start_process(trial.get_command("gateway"), trial.log_path)
    require(is_catching_up.wait(60), "the gateway of trial starts to catch up")
    require(not IS_CONTROL or wait_until(lambda: "trial" in london.run_command("status", is_quiet=True).stdout), "trial reports its status")
    trial.stop_gateway()
    time.sleep(3)
    london.run_command("retire", "trial", "--force")
    check_equal(london.run_command("gc", "--retention", "1s", "--force", "--timeout", "20s").returncode, 0, "gc succeeds after `retire trial --force`")


run_scenario(run_test)
