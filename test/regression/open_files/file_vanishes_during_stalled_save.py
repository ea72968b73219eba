#!/usr/bin/python3
"""A save writes a temporary file, deletes the document, and renames 40 s later. Meanwhile the document is missing at another office.

--control renames at once.
"""
from conflict_harness import *


def run_test(cluster):
    writer, reader = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    writer.write_file("poster.psd", make_content("first"))
    require(wait_until(lambda: reader.read_label("poster.psd") == "first"), "the file reaches the second site")
    writer.write_file("ps1234.tmp", make_content("second"), CREATE)
    writer.delete("poster.psd")
    was_missing = not IS_CONTROL and wait_until(lambda: not reader.has_path("poster.psd"), 40)
    writer.rename("ps1234.tmp", "poster.psd")
    require(wait_until(lambda: reader.read_label("poster.psd") != "first"), "a change reaches the second site")
    check(not was_missing and reader.read_label("poster.psd") == "second", "the second site has one of the versions at all times")


run_scenario(run_test, "--sites", "2", "--no-delay")
