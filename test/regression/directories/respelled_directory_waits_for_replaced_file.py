#!/usr/bin/python3
"""A directory with a stored file that has an unstored large save is deleted, and made again with another spelling. A colleague's save there is not
stored until the deleted file is (C44).

--control keeps the spelling.
"""
from testlib import *


def run_test(cluster):
    ana, colleague, remote = cluster.connect("site01", "ana"), cluster.connect("site01", "cat"), cluster.connect("site02", "ben")
    ana.make_directory("survey")
    ana.write_file("survey/scan.e57", b"preview")
    cluster.wait_for_convergence()
    ana.write_file("survey/scan.e57", os.urandom(120_000_000))
    ana.delete("survey/scan.e57")
    ana.delete("survey")
    ana.make_directory("survey" if IS_CONTROL else "Survey")
    colleague.write_file("survey/notes.txt", make_content("notes"))
    check(wait_until(lambda: remote.exists("survey/notes.txt"), 30), "the save reaches site02 within 30 s")
    cluster.apply_fault("kill", "site01")


run_scenario(run_test, "--sites", "2", "--gateway-config", 'store.upload_limit = "10 Mbit/s"')
