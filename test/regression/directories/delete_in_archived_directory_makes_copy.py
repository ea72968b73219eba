#!/usr/bin/python3
"""history10-3: a file that its only user deletes or saves in an archived directory appears as a conflict copy in an unrelated one.

Ana renames `current` to `2026`, makes a new `current`, and moves her directory `drafts` into `2026`. There she deletes one file
and saves another as Word does. With --control, the new directory is named `next`.
"""
from testlib import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    ana, new_directory = cluster.connect("site01", "ana"), "next" if IS_CONTROL else "current"
    ana.make_directory("current")
    ana.make_directory("drafts")
    ana.write_file("drafts/letter.docx", make_content("first"))
    ana.write_file("drafts/obsolete.docx", make_content("obsolete"))
    ana.rename("current", "2026")
    ana.make_directory(new_directory)
    ana.rename("drafts", "2026/drafts")
    ana.delete("2026/drafts/obsolete.docx")
    ana.read_file("2026/drafts/letter.docx")
    ana.write_file("2026/drafts/~WRD0001.tmp", make_content("second"))
    ana.rename("2026/drafts/letter.docx", "2026/drafts/~WRL0002.tmp")
    ana.rename("2026/drafts/~WRD0001.tmp", "2026/drafts/letter.docx")
    ana.delete("2026/drafts/~WRL0002.tmp")
    cluster.wait_for_convergence()
    check_equal(ana.read_labels(), {new_directory: None, "2026": None, "2026/drafts": None, "2026/drafts/letter.docx": "second"}, "the share has only what Ana left")


run_scenario(run_test, "--sites", "1", "--no-delay")
