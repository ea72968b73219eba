#!/usr/bin/python3
"""Linux saves that send a FLUSH of the empty file without fsync: delete and create, and open(O_TRUNC) with ftruncate.

The other site must not get an empty version while they are in progress. It may see the delete. --control makes plain overwrites.
"""
from guest import *

SCRIPT = r"""
cd /first
TRIGGER rm recreated.dwg
exec 7>recreated.dwg; echo -n new >&7
exec 8>preallocated.dwg
TRIGGER perl -e 'truncate(STDOUT, 100000) or die' >&8 || echo PRECONDITION FAILED
echo -n new >&8
sleep 7
check_equal "$(call_host describe_file recreated.dwg | sed s,missing,previous,)" previous "site02 has no empty version of recreated.dwg during the save"
sleep 18
check_equal "$(call_host describe_file preallocated.dwg)" previous "site02 has no empty version of preallocated.dwg during the save"
exec 7>&- 8>&-
"""
PREVIOUS = make_content("previous", 100000)


def run(server):
    for name in ("recreated.dwg", "preallocated.dwg"):
        server.connect(0).write_file(name, PREVIOUS)
    server.wait_for_convergence()

    def describe_file(name):
        client = server.connect(1)
        if not client.exists(name):
            return "missing"
        content = client.read_file(name)
        return "previous" if content == PREVIOUS else f"{len(content)}-bytes"

    run_guest(server, SCRIPT.replace("TRIGGER", "#" if IS_CONTROL else ""), host_functions=[describe_file], extra_programs=["perl"])


run_scenario(run, "--sites", "2")
