#!/usr/bin/python3
"""saves6-9: Ana reads scan.pdf, which Ben then renames. He creates another scan.pdf and renames that too. Ana loads
and saves the second document, of which she never had another version. It is reported as possibly overwritten (C30, C36).

--control: the second document starts under another name.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file("scan.pdf", make_content("invoice"))
    cluster.wait_for_convergence()
    ana.read_file("scan.pdf")
    ben.rename("scan.pdf", "invoice.pdf")
    source_path = "other.pdf" if IS_CONTROL else "scan.pdf"
    ben.write_file(source_path, make_content("contract"))
    ben.rename(source_path, "contract.pdf")
    cluster.wait_for_convergence()
    ana.read_file("contract.pdf")
    ana.write_file("contract.pdf", make_content("signed contract"))
    cluster.wait_for_convergence()
    report = cluster.run_command("site01", "conflicts").stdout
    check("contract.pdf" not in report, "contract.pdf has no conflict report", report)


run_scenario(run_test, "--sites", "2")
