"""An editor has the base version of a text file, and a colleague edits it. The gateway loses its disk, a scanner reads the file, and the editor saves.

The content shows the older version, so the colleague's needs a conflict copy (B13, C28, C31). --control only restarts the gateway.
"""
from conflict_harness import *

PATH = "project/rooms.txt"
RECORD_TRANSFER_SECONDS = 10


def make_rows(edited_index=None, editor=""):
    return b"".join(f"{editor} {random.Random(editor).randbytes(30).hex()}\n".encode() if index == edited_index else
                    f"{index} {random.Random(index).randbytes(12).hex()}\n".encode() for index in range(200))


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    bob.make_directory("project")
    bob.write_file(PATH, make_rows())
    cluster.wait_for_convergence("project")
    alice.read_file(PATH)
    bob.write_file(PATH, make_rows(20, "colleague"))
    cluster.wait_for_convergence("project")
    time.sleep(RECORD_TRANSFER_SECONDS)
    for action in ("kill", "start") if IS_CONTROL else ("empty-disk",):
        cluster.apply_fault(action, 0)

    def has_reconnected():
        try:
            alice.reconnect()
            return alice.has_path(PATH)
        except Exception:
            return False

    require(wait_until(has_reconnected, 60), "alice reconnects")
    time.sleep(RECORD_TRANSFER_SECONDS)
    alice.read_file(PATH)
    alice.write_file(PATH, make_rows(150, "editor"))
    cluster.wait_for_convergence("project")
    has_copy = wait_until(lambda: any(b"colleague" in bob.read_file(f"project/{name}") for name in bob.list_directory("project")), 10)
    check(has_copy, "the colleague's edit has a name", list(bob.list_directory("project")))


run_scenario(run, "--sites", "2")
