#!/usr/bin/python3
"""history9-2 (B1, B2, P1, P13): one byte of an unstored save is damaged in the standby's journal. An orderly handover then destroys the intact copy.

Both members run throughout, and the office reports that it is protected.
--restart-standby: the damage is at the primary, and an orderly restart of the standby destroys the intact copy.
--control leaves out the handover or the restart.
"""
import pathlib
import sys
import time

from pairlib import IS_CONTROL, check, get_label, hand_over, make_content, require, run_scenario, try_read, wait_for_protection, wait_until

RESTARTS_STANDBY = "--restart-standby" in sys.argv


def flip_payload_byte(member, content):
    """Inverts one byte of the journal's copy of content."""
    for path in pathlib.Path(member.state_directory).glob("**/journal/*.v1"):
        if (offset := path.read_bytes().find(content[1000:1100])) >= 0:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([content[1000] ^ 0xFF]))
            return
    require(False, "a journal segment has the content")


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    paris = cluster.start_single("paris")
    author, reader, content = primary.connect("ana"), paris.connect("bob"), make_content("version 1", 400_000)
    for member in members:
        member.cut_uplink()
    time.sleep(6)
    author.make_directory("project")  # The save's put waits for this, so no request in flight has the content.
    author.write_file("project/plan.dwg", content)
    time.sleep(2)
    flip_payload_byte(primary if RESTARTS_STANDBY else standby, content)
    if RESTARTS_STANDBY and not IS_CONTROL:
        standby.stop()
        standby.start()
        wait_for_protection(*members)
    elif not IS_CONTROL:
        hand_over(primary)
    for member in members:
        member.restore_uplink()
    is_stored = wait_until(lambda: try_read(reader, "project/plan.dwg") == content, 45)
    paris.log_command("conflicts")
    actual = try_read(reader, "project/plan.dwg")
    check(is_stored, "paris reads the acknowledged save", actual if isinstance(actual, str) else get_label(actual))


run_scenario(run_test)
