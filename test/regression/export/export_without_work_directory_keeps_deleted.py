#!/usr/bin/python3
"""operator10-14: after its work directory is lost, `export --delete` exits with 0 and never removes or names a file that was deleted meanwhile.

docs/export.md says that a lost work directory "costs only a comparison". By default it is in state_directory, which a replaced gateway
starts empty. --control restarts the gateway on its own state directory.
"""
import os

from cluster import IS_CONTROL, check, make_content, require, run_scenario


def run_test(cluster):
    site, output_directory = cluster.add_site("london"), f"{cluster.directory}/archive"
    ana = site.connect("ana")
    ana.write_file("kept.dwg", make_content("kept"))
    ana.write_file("withdrawn.dwg", make_content("withdrawn"))
    site.drain_saves()
    require(site.run_command("export", "--delete", output_directory).returncode == 0, "the first export succeeds")
    ana.delete("withdrawn.dwg")
    site.drain_saves("--disconnect")
    site.stop_gateway()
    site.write_config("firm-files", has_empty_state=not IS_CONTROL)
    site.start_gateway()
    result = site.run_command("export", "--delete", output_directory)
    names = sorted(os.listdir(output_directory))
    is_reported = result.returncode != 0 or "withdrawn.dwg" in result.stdout
    check(names == ["kept.dwg"] or is_reported, "the deleted file is removed or reported", (names, result.returncode))


run_scenario(run_test)
