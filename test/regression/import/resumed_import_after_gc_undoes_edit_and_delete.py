#!/usr/bin/python3
"""operator7-1: the run after a killed `import` brings back a file that a user has edited and then deleted, once gc has deleted its versions.

--control leaves out the gc run.
"""
import signal
import threading
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

NAMES = ("deleted.dwg",)


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    for name in NAMES:
        cluster.put_object(name, make_content("first"))
    require(site.run_command("import").returncode == 0, "the first import succeeds")
    for name in NAMES:
        cluster.put_object(name, make_content("second"))
    requested_keys, may_continue = set(), threading.Event()

    def hold_entry_put(request_line):
        if request_line.startswith("PUT /firm-files/.sitefs/entries/"):
            requested_keys.add(request_line)
            may_continue.wait(60)

    site.proxy.on_request = hold_entry_put
    process = cluster.start_process(site.get_command("import"), f"{cluster.directory}/import.log")
    require(wait_until(lambda: len(requested_keys) == len(NAMES)), "the second import sends its entry objects")
    time.sleep(0.2)  # The bodies follow the headers.
    process.send_signal(signal.SIGSTOP)
    may_continue.set()
    require(wait_until(lambda: all(map(cluster.list_entry_versions, NAMES))), "the store has the entry objects")
    process.kill()
    process.wait(60)
    require(wait_until(lambda: ana.read_labels() == dict.fromkeys(NAMES, "second"), 90, 1), "the share shows the new content")
    ana.write_file("deleted.dwg", make_content("edit"))
    site.drain_saves()
    ana.delete("deleted.dwg")
    site.drain_saves()
    time.sleep(3)
    require(IS_CONTROL or site.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    require(site.run_command("import").returncode == 0, "the last import succeeds")
    time.sleep(5)
    check_equal(ana.read_labels(), {}, "the files after an import of keys that nobody has written since")


run_scenario(run_test)
