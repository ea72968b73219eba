#!/usr/bin/python3
"""operator8-2: a backup from another host is refused until the previous one has written `copy-complete`.

--control begins it only afterwards.
"""
import subprocess

from cluster import IS_CONTROL, check, check_equal, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    site.connect("ana").write_file("plan.dwg", make_content("plan"))
    site.drain_saves()
    exit_statuses = []

    def begin_on_other_host():
        command = site.get_command("begin-backup", "s3:firm-backup/.sitefs")
        return subprocess.run(["unshare", "--uts", "sh", "-c", 'hostname other-host && "$@" "$(mktemp -d)"', "sh", *command], check=False).returncode

    def on_request(line):
        if line.startswith("PUT /firm-backup/.sitefs/copy-complete") and not IS_CONTROL:
            exit_statuses.append(begin_on_other_host())

    require(cluster.back_up_bucket(on_request).returncode == 0, "the backup succeeds")
    check(IS_CONTROL or exit_statuses and 0 not in exit_statuses, "the other backup is refused meanwhile", exit_statuses)
    if 0 not in exit_statuses:
        check_equal(begin_on_other_host(), 0, "exit status of the other backup's start afterwards")


run_scenario(run_test)
