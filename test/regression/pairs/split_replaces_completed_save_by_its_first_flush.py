#!/usr/bin/python3
"""history6-4 and history6-5: a save that is completed at an isolated primary must outlast its own earlier flush (B1, B6, B8, B13, C7, P11).

A program opens a database with an exclusive share mode, overwrites a page and flushes. The primary then loses its peer and the store,
but not its clients. The program writes the old page back, flushes and closes. The network returns. Nobody else uses the file.
--commit (history6-5): the program writes a second page in place of the rollback.
--lock: the program shares the file, and holds an exclusive byte-range lock.
--control begins the split before the transaction.
"""
import struct
import sys
import time

from pairlib import IS_CONTROL, READ_WRITE, check_equal, drain_gateway, get_label, isolate_primary, make_content, rejoin_member, require, run_scenario

PATH, PAGE_SIZE = "parts.db", 4096


def read_page_labels(gateway):
    tree = gateway.connect("bob").read_tree()
    return {name: [get_label(content[offset:]) for offset in range(0, len(content), PAGE_SIZE)] for name, content in tree.items()}


def run_test(cluster):
    primary, _ = cluster.start_pair("london")
    paris, ana = cluster.start_single("paris"), primary.connect("ana")
    is_committed = "--commit" in sys.argv
    ana.write_file(PATH, b"".join(make_content(f"old {index}", PAGE_SIZE) for index in range(4)))
    drain_gateway(primary)
    time.sleep(2)
    if IS_CONTROL:
        isolate_primary(primary)
    handle = ana.open(PATH, READ_WRITE, sharing=7 if "--lock" in sys.argv else 0)
    if "--lock" in sys.argv:
        ana.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 0, 4 * PAGE_SIZE, 0x12, 0))
    old_content = ana.read(handle)
    ana.write(handle, make_content("new 0", PAGE_SIZE))
    ana.flush(handle)
    if not IS_CONTROL:
        isolate_primary(primary)
    if is_committed:
        ana.write(handle, make_content("new 1", PAGE_SIZE), PAGE_SIZE)
    else:
        ana.write(handle, old_content[:PAGE_SIZE])
    ana.flush(handle)
    ana.close(handle)
    expected_labels = {PATH: [*(["new 0", "new 1"] if is_committed else ["old 0", "old 1"]), "old 2", "old 3"]}
    require(read_page_labels(primary) == expected_labels, "the isolated primary shows the acknowledged result")
    serving = rejoin_member(primary)
    drain_gateway(serving)
    time.sleep(5)
    for gateway in serving, paris:
        check_equal(read_page_labels(gateway), expected_labels, f"{gateway.site} shows the acknowledged result")
    paris.log_command("conflicts")
    paris.log_command("conflicts", "--auxiliary")
    paris.log_command("versions", PATH)


run_scenario(run_test)
