#!/usr/bin/python3
"""pairs7-2: a rollback at an isolated primary must outlast its earlier flush although another office has tagged the file (B6, B13, P11).

A program opens a database with an exclusive share mode, overwrites a page and flushes. Another office writes a named stream.
The primary is isolated. The program writes the old page back, flushes and closes. The network returns.
--control writes no stream.
"""
import time

from pairlib import IS_CONTROL, READ_WRITE, check_equal, drain_gateway, isolate_primary, make_content, read_labels, rejoin_member, require, run_scenario

PATH, COMMITTED_CONTENT = "parts.db", make_content("committed", 16384)


def run_test(cluster):
    primary, _ = cluster.start_pair("london")
    paris, ana = cluster.start_single("paris"), primary.connect("ana")
    ana.write_file(PATH, COMMITTED_CONTENT)
    drain_gateway(primary)
    time.sleep(3)
    handle = ana.open(PATH, READ_WRITE, sharing=0)
    ana.read(handle)
    ana.write(handle, make_content("uncommitted", 4096))
    ana.flush(handle)
    if not IS_CONTROL:
        paris.connect("bob").write_file(PATH + ":tag", b"red")
    drain_gateway(paris)
    time.sleep(3)
    isolate_primary(primary)
    ana.write(handle, COMMITTED_CONTENT[:4096])
    ana.flush(handle)
    ana.close(handle)
    require(read_labels(ana) == {PATH: "committed"}, "the isolated primary shows the rollback")
    serving = rejoin_member(primary)
    drain_gateway(serving)
    time.sleep(5)
    for gateway in serving, paris:
        check_equal(read_labels(gateway.connect("bob")), {PATH: "committed"}, f"{gateway.site} shows the rollback")
    paris.log_command("conflicts")


run_scenario(run_test)
