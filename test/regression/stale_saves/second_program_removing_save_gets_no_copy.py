"""A program has the base version. A second one on its device loads a colleague's edit and saves. The first then saves in several steps.

Its content undoes both later edits, so the replaced version needs a conflict copy (B13, C28). --control saves in place.
"""
from conflict_harness import *


def make_rows(*editors):
    """Returns 200 rows, of which each of editors has replaced one."""
    rows = {20: "colleague", 90: "second program", 150: "first program"}
    return b"".join(f"{rows[index] if rows.get(index) in editors else index}: ".encode() +
                    random.Random(f"{index} {rows.get(index) in editors}").randbytes(20).hex().encode() + b"\n" for index in range(200))


def save_in_style(client, directory, content, style):
    path = f"{directory}/rooms.txt"
    if style == "in place":
        return client.write_file(path, content)
    client.write_file(f"{directory}/new.tmp", content)
    if style == "rename aside":
        client.rename(path, f"{directory}/old.tmp")
    else:
        client.delete(path)
    client.rename(f"{directory}/new.tmp", path)
    if style == "rename aside":
        client.delete(f"{directory}/old.tmp")


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for style in ("delete and rename", "rename aside"):
        path = f"{style}/rooms.txt"
        bob.make_directory(style)
        for editors in ((), ("colleague",)):
            bob.write_file(path, make_rows(*editors))
            cluster.wait_for_convergence(style)
            require(alice.read_file(path) == make_rows(*editors), f"alice loads the version of {editors}")
        alice.write_file(path, make_rows("colleague", "second program"))
        cluster.wait_for_convergence(style)
        save_in_style(alice, style, make_rows("first program"), "in place" if IS_CONTROL else style)
        names = list(cluster.wait_for_convergence(style))
        check(any(b"colleague" in bob.read_file(f"{style}/{name}") for name in names), f"the colleague's edit has a name in the style {style}", names)


run_scenario(run, "--sites", "2")
