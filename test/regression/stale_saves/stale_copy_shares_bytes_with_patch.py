"""An editor copies a file and edits one record of the copy. A colleague edits the same record of the original in place.

The editor backs up the original, unread, and renames the stale copy onto it. That copy was made from the base version, and only shares
the unchanged bytes with the colleague's, which needs a conflict copy (B13, C28). --control makes no backup.
"""
from client_harness import *

SIZE = 200_000


def copy_file(client, source_path, target_path):
    def copy_to(target):
        client.with_handle(source_path, lambda source: client.copy_ranges(source, target, [(0, 0, SIZE)]))

    client.with_handle(target_path, copy_to, access=READ_WRITE, disposition=CREATE)


def write_first_record(client, path, label):
    client.with_handle(path, lambda handle: client.write(handle, make_content(label, 512)), access=READ_WRITE)


def run(server):
    colleague, editor = server.connect(0), server.connect(0)
    server.apply_fault("partition", "site01")  # Keeps the versions unstored, whatever the speed of the machine.
    colleague.write_file("rooms.dat", make_content("base", SIZE))
    editor.read_file("rooms.dat")
    copy_file(editor, "rooms.dat", "work.dat")
    write_first_record(editor, "work.dat", "editor")
    write_first_record(colleague, "rooms.dat", "colleague")
    if not IS_CONTROL:
        copy_file(editor, "rooms.dat", "backup.dat")
    editor.rename("work.dat", "rooms.dat", replace=True)
    if not IS_CONTROL:
        editor.delete("backup.dat")
    server.apply_fault("heal", "site01")
    labels = get_labels(server.wait_for_convergence())
    check("colleague" in labels.values(), "the colleague's edit has a name", labels)


run_scenario(run, "--sites", "1")
