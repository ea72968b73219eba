#!/usr/bin/python3
"""operator6-1 (O27): restore --delete-newer deletes a file that was imported three times, once gc has deleted its first entry object.

--control leaves out gc.
"""
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until
from operator_harness import mark_time


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    import_times = []
    for label in "first", "second", "third":
        cluster.put_object("survey/points.csv", make_content(label))
        require(site.run_command("import").returncode == 0, "import succeeds")
        require(wait_until(lambda label=label: label in ana.read_labels().values()), f"the {label} content appears")
        import_times.append(mark_time())
    if not IS_CONTROL:
        time.sleep(3)
        require(site.run_command("gc", "--retention", "1s", "--force").returncode == 0, "gc succeeds")
    exit_code = site.run_command("restore", "survey", "--at", import_times[0], "--delete-newer").returncode
    result = exit_code, ana.read_labels().get("survey/points.csv")
    check(result in ((0, "first"), (3, "third")), "the file is restored with exit code 0, or skipped with 3", result)


run_scenario(run_test)
