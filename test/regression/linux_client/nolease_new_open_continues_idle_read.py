#!/usr/bin/python3
"""handles4-3 (B7, B8): on a Linux nolease mount, an idle program has read part of a file, and `cp` or `dd` on that computer saves another version.

A program that starts afterwards, at the offset of the idle one, must read that save. With --control the idle program has closed the file.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = r"""
cd /first
for version in old new; do
  seq -w 1 20000 | sed "s/^/$version /" > /tmp/$version
done
start_viewer() { cp /tmp/old $1; sleep 2; exec 3<$1; dd bs=4096 count=1 <&3 >/dev/null 2>&1; [ IS_CONTROL = False ] || exec 3<&-; }

start_viewer b; cp /tmp/new b
check_equal "$(dd if=b bs=4096 skip=1 2>/dev/null | tail -n 1)" "new 20000" "dd skip=1 reads the overwrite"
start_viewer c; dd if=/tmp/new of=c bs=1M conv=notrunc 2>/dev/null
check_equal "$(dd if=c bs=4096 skip=1 2>/dev/null | tail -n 1)" "new 20000" "dd skip=1 reads the save in place"
exec 3<&-
""".replace("IS_CONTROL", str(IS_CONTROL))

run_scenario(lambda server: run_guest(server, SCRIPT, ",nolease", extra_programs=["tail"]), "--sites", "2", "--no-delay")
