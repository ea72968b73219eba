#!/usr/bin/python3
"""operator2-5: `export --path` and `gc --release` find no path that is spelled as the share lists it, although `restore` does (O3, S12).

--control: the commands get the stored spelling.
"""
from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    stored_names = ["Acme Ltd.", "aux"]
    for name in stored_names:
        ana.make_directory(name)
        ana.write_file(f"{name}/plan.dwg", make_content("plan"))
    site.drain_saves()
    for index, name in enumerate(stored_names if IS_CONTROL else ana.list_directory()):
        path = f"\\\\london\\files\\{name}"
        require(site.run_command("restore", path, "--at", "1h", "--dry-run").returncode == 0, "restore accepts the path")
        check_equal(site.run_command("export", "--path", path, f"{cluster.directory}/export{index}").returncode, 0, "exit code of export")
        check_equal(site.run_command("gc", "--release", path, "--older-than", "90d", "--dry-run").returncode, 0, "exit code of gc --release")


run_scenario(run_test)
