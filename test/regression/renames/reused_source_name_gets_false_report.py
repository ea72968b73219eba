#!/usr/bin/python3
"""core6-11: a device has read a file. Another file takes that name and is renamed. The device's first load and edit of
that file is reported as possibly overwriting it (C36).

--control: the second file is written under an unused name.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    ben.write_file("scan.pdf", make_content("letter"))
    ana.read_file("scan.pdf")
    ben.delete("scan.pdf")
    source_path = "other.pdf" if IS_CONTROL else "scan.pdf"
    ben.write_file(source_path, make_content("invoice"))
    ben.rename(source_path, "invoice.pdf")
    ana.read_file("invoice.pdf")
    ana.write_file("invoice.pdf", make_content("signed invoice"))
    cluster.wait_for_convergence()
    conflicts = cluster.run_command("site01", "conflicts").stdout
    check("invoice.pdf" not in conflicts, "the edit is not reported", conflicts)


run_scenario(run_test, "--sites", "2", "--no-delay")
