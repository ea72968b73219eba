#!/usr/bin/python3
"""operator9-14 (operator7-1): `import` is killed as it puts an update, the key is written again, and the next run makes a needless conflict copy.

No user has touched the file. The copy refers to an overwritten version, so every later backup exits with 3. --control omits the kill.
"""
import subprocess
import time

from cluster import IS_CONTROL, call_once, check_equal, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    cluster.put_object("survey.dwg", make_content("first"))
    require(site.run_command("import").returncode == 0, "the first import succeeds")
    cluster.put_object("survey.dwg", make_content("second"))
    process = subprocess.Popen(site.get_command("import"))
    site.proxy.on_request = call_once(lambda line: not IS_CONTROL and line.startswith("PUT /firm-files/.sitefs/entries/"), process.kill)
    process.wait(60)
    cluster.put_object("survey.dwg", make_content("third"))
    require(site.run_command("import").returncode == 0, "the last import succeeds")
    time.sleep(4)  # The gateway reads the feed every 2 s.
    check_equal(site.connect("ana").read_labels(), {"survey.dwg": "third"}, "the share has only the last write of the key")
    check_equal(site.run_command("verify", "--for-copy").returncode, 0, "exit status of verify --for-copy")


run_scenario(run_test)
