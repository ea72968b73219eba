#!/usr/bin/python3
"""outages2-2: a standby that has every save must take over if the office's link fails for about 4 s as the primary fails.

The primary is paused, which closes no connection, as in a power loss. --control leaves the link intact.
"""
from testlib import *


def is_primary(member):
    result = subprocess.run([f"{BIN_DIRECTORY}/sitefs", "--config", member["config_file"], "pair", "status"], capture_output=True, text=True, check=False)
    return f"({member['name']}) is primary, and" in result.stdout


def try_read_label(cluster):
    try:
        return cluster.connect("site01", "ana", 3).read_label("plan.dwg")
    except OSError:
        return None


def run_test(cluster):
    cluster.connect("site01", "ana").write_file("plan.dwg", make_content("saved"))
    cluster.drain()
    standby, primary = sorted(cluster.sites["site01"]["members"], key=is_primary)
    require(is_primary(primary), "one member is the primary")
    cluster.apply_fault("pause", primary["name"])
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
        time.sleep(float(os.environ.get("OUTAGE_SECONDS", "4.2")))
        cluster.apply_fault("heal", "site01")
    check(wait_until(lambda: try_read_label(cluster) == "saved", 45), "the standby serves within 45 s")
    subprocess.run([f"{BIN_DIRECTORY}/sitefs", "--config", standby["config_file"], "pair", "status"], check=False)
    cluster.apply_fault("resume", primary["name"])


run_scenario(run_test, "--sites", "1", "--pairs")
