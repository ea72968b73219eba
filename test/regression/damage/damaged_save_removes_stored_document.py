#!/usr/bin/python3
"""history9-1: one byte of an unstored save is damaged in the journal, and the stored version of that document then disappears from every office.

The save is Word's: write a temporary file, rename the document aside, rename the temporary file, delete the old one.
The damaged save is lost, with a report (K20). The stored version is intact, and must keep its name, as it does after an overwrite.
--control saves by renaming the temporary file over the document, with the same damage.
"""
import pathlib

from pairlib import IS_CONTROL, check_equal, drain_gateway, get_labels, make_content, require, run_scenario, try_read, wait_until


def flip_payload_byte(gateway, content):
    """Inverts one byte of the journal's copy of content."""
    for path in pathlib.Path(gateway.state_directory).glob("journal/*.v1"):
        if (offset := path.read_bytes().find(content[1000:1100])) >= 0:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([content[1000] ^ 0xFF]))
            return
    require(False, "a journal segment has the content")


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    author, reader = london.connect("ana"), paris.connect("bob")
    stored, unstored = make_content("version 1", 400_000), make_content("version 2", 400_000)
    author.write_file("report.docx", stored)
    drain_gateway(london)
    require(wait_until(lambda: try_read(reader, "report.docx") == stored), "paris reads version 1")
    london.cut_uplink()
    author.make_directory("other")
    author.write_file("~WRD0001.tmp", unstored)
    if IS_CONTROL:
        author.rename("~WRD0001.tmp", "report.docx", replace=True)
    else:
        author.rename("report.docx", "~WRL0002.tmp")
        author.rename("~WRD0001.tmp", "report.docx")
        author.delete("~WRL0002.tmp")
    london.stop()
    flip_payload_byte(london, unstored)
    london.restore_uplink()
    london.start()
    london.wait_for_share()
    drain_gateway(london)
    london.connect().write_file("marker.txt", b"marker")
    require(wait_until(lambda: reader.exists("marker.txt")), "paris has applied london's changes")
    paris.log_command("conflicts")
    for site, client in ("london", london.connect("bob")), ("paris", reader):
        check_equal(get_labels(client.read_tree()).get("report.docx"), "version 1", f"the content of report.docx at {site}")


run_scenario(run_test)
