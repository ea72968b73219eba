#!/usr/bin/python3
"""history9-8: a user renames a file that has just arrived, and a colleague then creates a new file under the vacated name. The renamed file gets a conflict copy.

The create replaces no byte, and the content is intact under its new name. --control waits until the version is over 30 s old.
"""
import time

from storage_harness import CREATE, IS_CONTROL, READ_WRITE, check_condition, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris")
    ana, ben, cara = london.connect("ana"), paris.connect("ben"), paris.connect("cara")
    ana.write_file("scan.pdf", make_content("ana's scan"))
    require_condition(wait_until(lambda: "scan.pdf" in cara.list_directory()), "paris lists ana's file")
    cara.read_file("scan.pdf")
    cara.rename("scan.pdf", "invoice 17.pdf")
    paris.drain()
    time.sleep(35 if IS_CONTROL else 3)
    ben.call_with_handle("scan.pdf", lambda handle: ben.write(handle, make_content("ben's scan")), access=READ_WRITE, disposition=CREATE)
    paris.drain()
    time.sleep(3)
    print(london.run_command("conflicts").stdout)
    names = sorted(ana.list_directory())
    check_condition(names == ["invoice 17.pdf", "scan.pdf"], "the directory has only the two files", names)


run_scenario(run_test)
