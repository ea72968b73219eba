#!/usr/bin/python3
"""K47: a second gateway with an empty disk starts under the site name of a running one, and both accept saves.

--control stops the first one before.
"""
from cluster import IS_CONTROL, check, make_content, run_scenario, wait_until


def can_save(site, path):
    try:
        site.connect("ana").write_file(path, make_content(path))
        return True
    except Exception:
        return False


def run_test(cluster):
    first, second = cluster.add_site("london"), cluster.add_site("spare")
    second.stop_gateway()
    if IS_CONTROL:
        first.stop_gateway()
    second.name = "london"
    second.write_config("firm-files", has_empty_state=True)
    process = cluster.start_process(second.get_command("gateway"), second.log_path)
    wait_until(lambda: process.poll() is not None or can_save(second, "second.dwg"), 120, 1)
    check(wait_until(lambda: not (can_save(first, "first.dwg") and can_save(second, "second.dwg")), 10, 1), "only one gateway of the site accepts saves")


run_scenario(run_test)
