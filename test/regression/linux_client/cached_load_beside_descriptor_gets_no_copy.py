#!/usr/bin/python3
"""A Linux program has a file open while a colleague renames it. An editor loads the new name from the page cache, and both close.
The colleague saves, and over 30 s later so does the editor. Both saves must be kept (B3, C28).

--control drops the page cache before the load.
"""
import time

from client_harness import IS_CONTROL, RECENT_ARRIVAL_SECONDS, Client, check_equal, get_labels, make_content, run_scenario
from guest import run_guest
from impacket.ntlm import compute_nthash

USER_CONFIG = f'[[smb.users]]\nname = "ben"\nnt_hash = "{compute_nthash("password").hex()}"'
SCRIPT = rf"""
exec 7</first/draft.dwg; cat <&7 >/dev/null
call_host rename_file
{"echo 3 >/proc/sys/vm/drop_caches" if IS_CONTROL else ""}
cat /first/plan.dwg >/dev/null || echo PRECONDITION FAILED
exec 7<&-; sleep 2; call_host save_file
echo editor >/first/plan.dwg
"""


def run_test(server):
    colleague = Client(server.ports[0], "ben", "password", "files")
    colleague.write_file("draft.dwg", make_content("original"))

    def rename_file():
        colleague.rename("draft.dwg", "plan.dwg")

    def save_file():
        colleague.read_file("plan.dwg")
        colleague.write_file("plan.dwg", make_content("colleague"))
        time.sleep(RECENT_ARRIVAL_SECONDS)

    run_guest(server, SCRIPT, host_functions=[rename_file, save_file])
    check_equal(sorted(get_labels(server.wait_for_convergence()).values()), ["colleague", "editor"], "contents of the files")


run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", USER_CONFIG)
