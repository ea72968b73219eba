#!/usr/bin/python3
"""operator10-12: an array table whose header has another letter case is accepted, and silently discards the earlier tables of that array.

`[[smb.Shares]]` removes the shares before it. `[[smb.Users]]` and `[[Directories]]` are decoded in the same way. --control types `[[smb.shares]]`.
"""
from impacket.smb3 import SessionError

from cluster import IS_CONTROL, check, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    site.stop_gateway()
    with open(site.config_path, "a") as config:
        config.write(f'[[smb.shares]]\nname = "files"\n[[smb.{"shares" if IS_CONTROL else "Shares"}]]\nname = "archive"\n')
    log_path = f"{cluster.directory}/restarted.log"
    process = cluster.start_process(site.get_command("gateway"), log_path)
    require(wait_until(lambda: process.poll() is not None or "serving SMB" in open(log_path).read()), "the gateway starts or exits")
    if process.poll() is not None:
        check(process.returncode == 2, "the file is refused with exit code 2", process.returncode)
        return
    try:
        site.connect("ana")
        error = None
    except SessionError as refusal:
        error = str(refusal)
    check(error is None, "the share `files` exists", error)


run_scenario(run_test)
