#!/usr/bin/python3
"""operator10-9 (operator5-4, tools1-3): `restore --delete-newer` deletes a renamed file although it skips the old path for a clock offset.

The file then has no name. Every clock is right here: a move gives the feed's batches new times, from which `restore` infers
that the site's clock was behind. A gateway whose clock is 10 s or more off causes the same skip. --control omits the move.
"""
import datetime
import re
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, check, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    site.connect("ana").write_file("other.dwg", make_content("other"))
    site.drain_saves("--disconnect")  # It publishes a status, which has the gateway's time.
    site.run_command("resume")
    time.sleep(30)
    site.connect("ana").write_file("plan.dwg", make_content("plan"))
    site.drain_saves("--disconnect")
    site.stop_gateway()
    if not IS_CONTROL:
        cluster.make_bucket("firm-new")
        with open(f"{BIN_DIRECTORY}/../docs/backup.md") as page:
            require(cluster.run_shell(re.findall(r"```sh\n(.*?)```", page.read(), re.DOTALL)[2]).returncode == 0, "the move succeeds")
        site.write_config("firm-new", has_empty_state=False)
    site.start_gateway()
    time.sleep(2)
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(3)
    ana = site.connect("ana")
    ana.rename("plan.dwg", "plan-final.dwg")
    site.drain_saves()
    result = site.run_command("restore", "/", "--at", restore_time, "--delete-newer")
    labels = ana.read_labels()
    check("plan" in labels.values(), "the file has its old or its new name", labels)
    check("the clock of site" not in result.stdout, "restore reports no clock error", result.returncode)


run_scenario(run_test)
