#!/usr/bin/python3
"""saves11-9 (B3, B13, C19): a stale whole save silently discards a colleague's edit after the editor's own append and a scan.

Ana loads a file and bob edits it in Paris. Her editor appends, which keeps his edit. A scanner on her computer reads the file,
and her editor saves its whole document. His edit must be in a file, or be listed. --control leaves out the scan.
--half: the scanner reads two thirds, and the editor patches its header before the whole save. df049876 lists that.
"""
import sys
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, BLOCK_SIZE, READS_HALF = "model.dwg", 1024, "--half" in sys.argv


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), paris.connect("bob"), london.connect("mallory")
    blocks = [make_content(f"block {index}", BLOCK_SIZE) for index in range(24)]
    remote_edit = make_content("edit of bob", BLOCK_SIZE)

    def write_block(index, label):
        blocks[index:index + 1] = [make_content(label, BLOCK_SIZE)]
        ana.with_handle(PATH, lambda handle: ana.write(handle, blocks[index], index * BLOCK_SIZE), access=READ_WRITE)
        drain_gateway(london)
        time.sleep(3)

    bob.write_file(PATH, b"".join(blocks))
    require(wait_until(lambda: ana.read_file(PATH)), "ana loads the original")
    bob.write_file(PATH, b"".join([*blocks[:5], remote_edit, *blocks[6:]]))
    require(wait_until(lambda: remote_edit in viewer.read_file(PATH)), "london has the remote save")
    time.sleep(3)
    write_block(len(blocks), "increment")
    if not IS_CONTROL:
        ana.with_handle(PATH, lambda handle: ana.read(handle, 0, (16 if READS_HALF else len(blocks)) * BLOCK_SIZE))
    if READS_HALF:
        write_block(0, "header")
    blocks[6] = make_content("edit of ana", BLOCK_SIZE)
    ana.write_file(PATH, b"".join(blocks))
    drain_gateway(london)
    time.sleep(5)
    reports = paris.log_command("conflicts").stdout
    paris.log_command("conflicts", "--auxiliary")
    is_kept = any(remote_edit in content for content in bob.read_tree().values())
    check(is_kept or PATH in reports, "the edit of bob is in a file or is listed", list(bob.list_directory()))


run_scenario(run_test)
