#!/usr/bin/python3
"""operator7-15 (E13): after a killed export to a bucket, `export --delete` exits with 0 and keeps a deleted directory for good.

--control does not kill the first export.
"""
import signal
import threading
import time

from cluster import IS_CONTROL, call_once, check, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("cancelled project")
    site.drain_saves()
    time.sleep(3)
    arguments = ("export", "--delete", "s3://firm-backup/files")
    is_requested, may_continue = threading.Event(), threading.Event()

    def hold_request():
        is_requested.set()
        may_continue.wait(60)

    def has_directory():
        return cluster.send_request("HEAD", "/firm-backup/files/cancelled project/")[0] == 200

    site.proxy.on_request = call_once(lambda line: line.startswith("PUT /firm-backup/"), hold_request)
    process = cluster.start_process(site.get_command(*arguments), f"{cluster.directory}/export.log")
    require(is_requested.wait(60), "export writes the directory")
    if not IS_CONTROL:
        process.send_signal(signal.SIGSTOP)
    may_continue.set()
    require(wait_until(has_directory), "the destination has the directory")
    if not IS_CONTROL:
        process.kill()
    process.wait(60)
    require(site.run_command(*arguments).returncode == 0, "the second export succeeds")
    ana.delete("cancelled project")
    site.drain_saves()
    time.sleep(3)
    require(site.run_command(*arguments).returncode == 0, "the third export succeeds")
    check(not has_directory(), "the deleted directory has left the destination")


run_scenario(run_test)
