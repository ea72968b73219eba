#!/usr/bin/python3
"""handles4-8 (B6, B8, C1): Linux runs `truncate -s 0 job.log`, and a colleague of its office lists the empty file. Then `job > job.log` starts.

The colleague must not get the earlier content again. With --control 4 s pass before the job starts.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = r"""
cd /first
seq 1 1000 > job.log; sleep 3
truncate -s 0 job.log
[ "$(call_host get_listed_size)" = 0 ] || echo "PRECONDITION FAILED: the colleague lists the empty file"
sleep DELAY
exec 3>job.log
sleep 2
check_equal "$(call_host get_listed_size)" 0 "the colleague still lists the empty file"
check_equal "$(call_host get_read_size)" 0 "the colleague reads the empty file"
exec 3>&-
""".replace("DELAY", "4" if IS_CONTROL else "0")


def run_test(server):
    colleague = server.connect(0)

    def get_listed_size():
        return colleague.list_directory()["job.log"].size

    def get_read_size():
        return len(colleague.read_file("job.log"))

    run_guest(server, SCRIPT, host_functions=[get_listed_size, get_read_size], extra_programs=["truncate"])


run_scenario(run_test, "--sites", "2", "--no-delay")
