#!/usr/bin/python3
"""clients9-9: on a Linux mount with nolease, one program keeps a file open for reading. Another saves and closes it, and a third opens and reads it.

The third must read that save (B8), as on Samba. --control mounts with leases.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = """
echo old > /first/plan.txt
exec 3< /first/plan.txt
echo new > /first/plan.txt
sleep 5
check_equal "$(cat /first/plan.txt)" new "a new open reads this computer's closed save"
exec 3<&-
echo base > /first/list.txt
exec 3< /first/list.txt
for row in first second; do content=$(cat /first/list.txt); echo "$content $row" > /first/list.txt; sleep 2; done
exec 3<&-
sleep 3
check_equal "$(cat /first/list.txt)" "base first second" "two edits in turn both stay"
"""


def run_test(server):
    run_guest(server, SCRIPT, "" if IS_CONTROL else ",nolease")
    print("reports:", server.get_conflict_report())


run_scenario(run_test, "--sites", "2", "--no-delay")
