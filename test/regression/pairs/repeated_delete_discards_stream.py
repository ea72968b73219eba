#!/usr/bin/python3
"""saves11-5 (B13, C13): the repeated delete of a published draft silently discards a named stream that another office wrote.

A new file is flushed, and then deleted at an isolated primary. The successor publishes it, and bob writes a stream to it in Paris.
The stream must survive in a file, or be listed. --control leaves out the delete.
"""
import time

from pairlib import CREATE, DELETE, IS_CONTROL, READ_WRITE, check, drain_gateway, isolate_primary, make_content, rejoin_member, require, run_scenario, try_read, wait_until

PATH, COMMENT = "parts.db", b"the comment of bob"


def run_test(cluster):
    primary, _ = cluster.start_pair("london")
    paris = cluster.start_single("paris")
    ana, bob, content = primary.connect("ana"), paris.connect("bob"), make_content("draft")
    handle = ana.open(PATH, READ_WRITE | DELETE, CREATE, sharing=0)
    ana.write(handle, content)
    ana.flush(handle)
    isolate_primary(primary)
    if not IS_CONTROL:
        ana.set_info(handle, 13, b"\1")  # FileDispositionInformation.
    ana.close(handle)
    require(wait_until(lambda: try_read(bob, PATH) == content, 90), "the successor publishes the draft")
    bob.write_file(PATH + ":comment", COMMENT)
    drain_gateway(paris)
    drain_gateway(rejoin_member(primary))
    time.sleep(5)
    reports = paris.log_command("conflicts").stdout
    names = list(bob.list_directory())
    check(any(try_read(bob, name + ":comment") == COMMENT for name in names) or PATH in reports, "the stream of bob is in a file or is listed", names)


run_scenario(run_test)
