#!/usr/bin/python3
"""tree4-3 (tree-4): a delete races a directory's rename, and the deleting gateway is lost during its restore of the files.

Its report is stored before the files, so the renaming gateway restores none. --control loses that gateway before its restore begins.
"""
import signal
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

FILE_COUNT, PUT_DELAY_SECONDS = 400, 1


def delay_entry_put(request_line):
    if request_line.startswith("PUT") and "/entries/" in request_line:
        time.sleep(PUT_DELAY_SECONDS)


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ana.make_directory("draft")
    for index in range(FILE_COUNT):
        ana.write_file(f"draft/sheet{index}.dwg", make_content(f"sheet {index}"))
    london.drain_saves()
    require(wait_until(lambda: len(ben.list_directory("draft")) == FILE_COUNT), "paris lists every file")
    paris.proxy.set_online(False)
    ben.rename("draft", "issued")
    ana.delete_tree("draft")
    london.drain_saves()
    if IS_CONTROL:
        london.stop_gateway(signal.SIGKILL)
    london.proxy.on_request = delay_entry_put
    paris.proxy.set_online(True)
    require(wait_until(lambda: "has come back" in paris.run_command("conflicts", is_quiet=True).stdout, 60), "paris lists the report of the restore")
    if not IS_CONTROL:
        london.proxy.set_online(False)
        london.stop_gateway(signal.SIGKILL)
    wait_until(lambda: len(ben.list_directory("issued")) == FILE_COUNT, 60)
    paris.run_command("conflicts")
    check_equal(len(ben.list_directory("issued")) if ben.exists("issued") else 0, FILE_COUNT, "the file count of the renamed directory after 60 s")


run_scenario(run_test)
