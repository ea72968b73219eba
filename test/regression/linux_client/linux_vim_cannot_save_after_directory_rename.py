#!/usr/bin/python3
"""clients10-7 (C17): Vim on Linux edits a file while another office renames its directory. Vim keeps only its swap file open.

The old path must serve the save, as it does in df049876. --control omits the rename.
"""
import time

from guest import IS_CONTROL, check_equal, run_guest, run_scenario

# The delay of 8 s outlasts the handle that the kernel keeps after the load.
SCRIPT = r"""
(until [ -e /tmp/loaded ]; do sleep 1; done; sleep 8; call_host rename_directory; touch /tmp/renamed) &
vim -u NONE -i NONE -N -es -V1 -c 'set swapfile updatecount=1 directory=.' -c 'edit /first/current/notes.txt' -c '1s/original/edited/' -c preserve \
  -c 'call writefile([], "/tmp/loaded")' -c 'while !filereadable("/tmp/renamed") | sleep 1 | endwhile' -c write -c 'quit!' </dev/null
echo; wait
"""


def run_test(server):
    ana, ben = server.connect_all()
    ana.make_directory("current")
    ana.write_file("current/notes.txt", b"original\n")
    server.wait_for_convergence()

    def rename_directory():
        if not IS_CONTROL:
            ben.rename("current", "issued")
        server.drain(1)
        time.sleep(4)

    run_guest(server, SCRIPT, host_functions=[rename_directory], extra_programs=["vim"])
    check_equal(server.wait_for_convergence().get(f"{'current' if IS_CONTROL else 'issued'}/notes.txt"), b"edited\n", "the file has the edit")


run_scenario(run_test, "--sites", "2", "--no-delay")
