#!/usr/bin/python3
"""spec-5: While one process on a Mac overwrites a file, a previewer on that Mac closes its own descriptor, so smbfs_vnop_close sends FLUSH
on the shared handle. The writer continues without a pause for 26 s. The other office must not read the partial file.

--control omits the previewer.
"""
import time

from macos_model import READ_WRITE_RIGHTS, SharedHandle
from client_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until

BLOCK_SIZE, BLOCK_COUNT = 65536, 135


def run_test(server):
    mac, colleague = server.connect(0), server.connect(1)
    old_content, new_content = make_content("old", 1 << 20), make_content("new", BLOCK_SIZE * BLOCK_COUNT)
    mac.write_file("set.pdf", old_content)
    require(wait_until(lambda: colleague.read_file("set.pdf") == old_content), "the other office has the old version")
    shared = SharedHandle(mac, "set.pdf", READ_WRITE_RIGHTS)
    mac.set_size(shared.handle, 0)
    for index in range(BLOCK_COUNT - 1):
        mac.write(shared.handle, new_content[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE], index * BLOCK_SIZE)
        if index == 4 and not IS_CONTROL:
            mac.flush(shared.handle)
        time.sleep(0.2)
    actual_content = colleague.read_file("set.pdf")
    check(actual_content == old_content, "the other office reads the old version during the save", {"size": len(actual_content), "final_size": len(new_content)})


run_scenario(run_test, "--sites", "2", "--no-delay")
