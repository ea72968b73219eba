#!/usr/bin/python3
"""A Linux machine has read a file, which a colleague then renames. Its editor loads the new name from the page cache, with no READ.
The colleague saves, and over 30 s later so does the editor. Both saves are from one version, so both must be kept (B3, C28).

--control drops the page cache before the load.
"""
import time

from client_harness import IS_CONTROL, RECENT_ARRIVAL_SECONDS, Client, check_equal, get_labels, make_content, require, run_scenario, wait_until
from guest import run_guest
from impacket.ntlm import compute_nthash

PASSWORD = "test password"
USER_CONFIG = f'[[smb.users]]\nname = "ben"\nnt_hash = "{compute_nthash(PASSWORD).hex()}"'
SCRIPT = rf"""
cat /first/draft.dwg >/dev/null; sleep 2
call_host rename_file
{"echo 3 >/proc/sys/vm/drop_caches" if IS_CONTROL else ""}
cat /first/plan.dwg >/dev/null || echo PRECONDITION FAILED
sleep 2; call_host save_file
echo editor >/first/plan.dwg
"""


def run_test(server):
    colleague = Client(server.ports[1], "ben", PASSWORD, "files")
    colleague.write_file("draft.dwg", make_content("original"))
    server.wait_for_convergence()
    observer = server.connect(0)

    def rename_file():
        colleague.rename("draft.dwg", "plan.dwg")
        require(wait_until(lambda: list(observer.list_directory()) == ["plan.dwg"]), "the rename reaches site01")

    def save_file():
        colleague.read_file("plan.dwg")
        colleague.write_file("plan.dwg", make_content("colleague"))
        time.sleep(RECENT_ARRIVAL_SECONDS)

    run_guest(server, SCRIPT, host_functions=[rename_file, save_file])
    check_equal(sorted(get_labels(server.wait_for_convergence()).values()), ["colleague", "editor"], "contents of the files")


run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", USER_CONFIG)
