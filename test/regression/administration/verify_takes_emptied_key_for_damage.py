#!/usr/bin/python3
"""operator6-10 (O44, O51): verify --for-copy reports an intact file as damaged if an empty object has overwritten its key.

--control overwrites it with one byte.
"""
import re

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    cluster.put_object("report.csv", make_content("first"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    cluster.put_object("report.csv", b"x" if IS_CONTROL else b"")
    output = site.run_command("verify", "--for-copy").stdout
    check_equal(re.findall(r"^(\w+): report\.csv:", output, re.MULTILINE), ["import"], "the kinds of the findings")


run_scenario(run_test)
