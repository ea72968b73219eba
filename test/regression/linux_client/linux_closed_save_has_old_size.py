#!/usr/bin/python3
"""Two Linux mounts of one site, as two computers. One appends to a file and closes it. Only then the other calls stat and reads it.

It must get the whole save. --control mounts with closetimeo=0, so that CLOSE is sent at once.
"""
from guest import *

SCRIPT = r"""
mkdir /other; mount -t cifs //10.0.2.100/files /other -o ip=10.0.2.100,vers=3.1.1,nosharesock,$(call_host get_mount_options) || echo PRECONDITION FAILED
for index in 0 1 2; do
  echo -n BBBBBBBBBB >>/first/$index.txt
  check_equal "$(stat -c %s /other/$index.txt)" 15 "size of $index.txt after a closed append"
done
for index in 3 4 5; do
  echo -n BBBBBBBBBB >/first/$index.txt
  [ -f /other/$index.txt ] && read -r value </other/$index.txt
  check_equal "$value" BBBBBBBBBB "content of $index.txt, read after stat, after a closed overwrite"
done
umount /other
"""


def run(server):
    options = ",closetimeo=0" if IS_CONTROL else ""
    for index in range(6):
        server.connect(0).write_file(f"{index}.txt", b"AAAAA")

    def get_mount_options():
        return f"user={server.user},pass={server.password}{options}"

    run_guest(server, SCRIPT, options, host_functions=[get_mount_options])


run_scenario(run, "--sites", "2")
