#!/usr/bin/python3
"""O23, O25. `restore` refuses an intact version if an unrelated file with equal bytes is reported as damaged.

--control: the damaged file has other bytes.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")
    for name, label in ("plan.dwg", "intact"), ("duplicate.dwg", "other" if IS_CONTROL else "intact"):
        ana.write_file(name, make_content(label))
        london.drain_saves()
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    ana.write_file("plan.dwg", make_content("mistake"))
    london.drain_saves()
    london.stop_gateway()
    for name in "cache", "cache-index":
        shutil.rmtree(f"{london.state_directory}/{name}")
    cluster.delete_version(*cluster.list_entry_versions("duplicate.dwg")[0][:2])
    london.start_gateway()
    london.run_command("verify", "--repair")
    require(wait_until(lambda: "duplicate.dwg" in london.run_command("conflicts", is_quiet=True).stdout), "duplicate.dwg is reported")
    check_equal(london.run_command("restore", "plan.dwg", "--at", restore_time).returncode, 0, "the exit code")
    check_equal(get_label(london.connect("ana").try_read_file("plan.dwg")), "intact", "plan.dwg is restored")


run_scenario(run_test)
