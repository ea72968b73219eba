#!/usr/bin/python3
"""operator1-17: some invalid values exit with 1 instead of 2, some errors do not name their key, and some invalid values are accepted.

--control: the same keys have invalid values that are reported correctly.
"""
import pathlib
import subprocess

from cluster import BIN_DIRECTORY, IS_CONTROL, Site, check, require, run_scenario


def run_test(cluster):
    site = Site(cluster, "london", "firm-files", BIN_DIRECTORY, "")
    require(site.run_command("init").returncode == 0, "init succeeds")
    config_path = pathlib.Path(site.config_path)
    valid_config = config_path.read_text() + "[feed]\n"
    # Each case is the table, the key, the value and the value of the control.
    cases = [("smb", "administrators", '["anna"]', '"ana"'), ("store", "upload_limit", "100", '"100"'), ("feed", "appends_per_second", "-1", "0.5")]
    for table, key, value, control_value in cases:
        line = f"{key} = {control_value if IS_CONTROL else value}"
        config_path.write_text(valid_config.replace(f"[{table}]\n", f"[{table}]\n{line}\n"))
        try:
            result = site.run_command("gateway", timeout=15)
        except subprocess.TimeoutExpired:
            check(False, f"{line} is refused")
        else:
            check(result.returncode == 2 and key in result.stdout, f"{line} exits with 2 and names the key")


run_scenario(run_test)
