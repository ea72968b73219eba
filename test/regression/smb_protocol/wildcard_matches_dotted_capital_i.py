#!/usr/bin/python3
"""smbclient deletes "i*.dwg" beside a file whose name begins with U+0130, the Turkish capital I with a dot.

That is another letter, so the file must stay (S10). --control uses U+00CD, I with an acute accent.
"""
import os
import subprocess

from client_harness import IS_CONTROL, check_equal, make_content, run_scenario

OTHER_NAME = ("\u00cd" if IS_CONTROL else "\u0130") + "stanbul.dwg"


def run(server):
    client = server.connect(0)
    for name in ("inlet.dwg", OTHER_NAME):
        client.write_file(name, make_content("drawing"))
    command = ["smbclient", "-s", "/dev/null", "//127.0.0.1/files", "-p", str(server.ports[0]), "-U", f"{server.user}%{server.password}"]
    subprocess.run([*command, "-c", "del i*.dwg"], env={**os.environ, "LC_ALL": "C.UTF-8"}, timeout=60, check=True)
    check_equal(list(client.list_directory()), [OTHER_NAME], "only inlet.dwg is deleted")


run_scenario(run, "--sites", "2")
