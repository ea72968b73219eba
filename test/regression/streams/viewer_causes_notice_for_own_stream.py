#!/usr/bin/python3
"""saves12-2: a colleague's Mac opens a document, and its sole editor's next save is reported for removing a named stream.

The editor saves through a temporary file with a stream that changes at each save. The Mac writes only a system stream.
With --control, the colleague reads the document without writing that stream.
"""
from testlib import IS_CONTROL, check, json, make_content, run_scenario


def save_document(client, label):
    client.write_file("save.tmp", make_content(label))
    client.write_file("save.tmp:properties", label.encode())
    client.rename("save.tmp", "plan.dwg", replace=True)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    for save_index in range(4):
        save_document(ana, f"ana {save_index}")
        ben.read_file("plan.dwg")
        if not IS_CONTROL:
            ben.write_file("plan.dwg:com.apple.lastuseddate#PS", b"%16d" % save_index)
    cluster.wait_for_convergence()
    reports = json.loads(cluster.run_command("site01", "conflicts", "--json").stdout) or []
    check(not reports, "`conflicts` lists nothing for a document with one editor", [report["detail"] for report in reports])


run_scenario(run_test, "--sites", "1", "--no-delay")
