#!/usr/bin/python3
"""smbclient deletes by a wildcard. Names whose first letter only decomposes to that letter must stay, and ? must match one character (S9).

--control uses other first letters, which have no canonical decomposition.
"""
import os
import subprocess

from client_harness import IS_CONTROL, check, check_equal, require, run_scenario

KEPT_NAMES = ["\u00d8vre.dwg", "\u30ad\u30b9.dwg"] if IS_CONTROL else ["\u00dcbersicht.dwg", "\u30ac\u30b9.dwg"]


def run(server):
    client = server.connect(0)

    def delete_matches(*patterns):
        command = ["smbclient", "//127.0.0.1/files", "-s", "/dev/null", "-p", str(server.ports[0]), "-U", f"{server.user}%{server.password}"]
        subprocess.run([*command, "-c", "; ".join(f"del {pattern}" for pattern in patterns)], timeout=60, check=False, env={**os.environ, "LC_ALL": "C.UTF-8"})

    for name in [*KEPT_NAMES, "U1.dwg", "\u30ab1.dwg"]:
        client.write_file(name, b"content")
    delete_matches("U*.dwg", "\u30ab*.dwg")
    require(not client.exists("U1.dwg"), "smbclient deletes U1.dwg")
    check_equal(sorted(server.wait_for_convergence()), KEPT_NAMES, "the names that do not match stay")
    client.write_file(KEPT_NAMES[0], b"content")
    delete_matches("?" + KEPT_NAMES[0][1:])
    check(not client.exists(KEPT_NAMES[0]), f"? matches the first character of {KEPT_NAMES[0]}")


run_scenario(run, "--sites", "2")
