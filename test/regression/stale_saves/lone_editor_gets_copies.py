"""One user edits a script and runs it after each save. Each edit moves a debugging line to another position.

Nobody else uses the file, and the device reads every version, so no conflict copy is expected (C36). --control does not run the script.
"""
from client_harness import *

LINES = [f"value_{index} = compute_value({index}, 0x{random.Random(index).randbytes(6).hex()})\n".encode() for index in range(200)]


def run(server):
    user = server.connect(0)
    server.connect(0).write_file("script.py", b"".join(LINES))
    user.read_file("script.py")
    for index in (20, 60, 100, 140):
        if not IS_CONTROL:
            user.read_file("script.py")
        user.write_file("script.py", b"".join([*LINES[:index], b"print('debug', locals())\n", *LINES[index:]]))
    check_equal(sorted(server.wait_for_convergence()), ["script.py"], "names")


run_scenario(run, "--sites", "1")
