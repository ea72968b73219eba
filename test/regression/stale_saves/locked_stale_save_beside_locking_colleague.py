#!/usr/bin/python3
"""saves9-5, saves9-6 (B13): an editor loads a file, a colleague in its office edits it under a lock, and the editor saves the whole older content under a lock.

"unflushed" (saves9-5): the editor reads 64 unchanged bytes first, and the colleague closes last.
"parts" (saves9-6): the colleague has closed the file, and the editor reads nothing and flushes each part.
The colleague's edit needs a conflict copy or a listed notice. --control omits the colleague's lock.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

ORIGINAL, EDIT, LOCK_OFFSET, PART_BYTES = make_content("original", 40000), b"edit of the colleague" * 4, 1 << 30, 8192
STALE = ORIGINAL[:100] + b"insertion of the editor" + ORIGINAL[100:]


def run_case(server, directory):
    author, editor, colleague = (server.connect(0) for _ in range(3))
    path = f"{directory}/plan.dat"
    author.make_directory(directory)
    author.write_file(path, ORIGINAL)
    editor_handle = editor.open(path, READ_WRITE)
    editor.read(editor_handle)
    colleague_handle = colleague.open(path, READ_WRITE)
    if not IS_CONTROL:
        colleague.lock_range(colleague_handle, LOCK_OFFSET + 1, 1)
    colleague.read(colleague_handle)
    colleague.write(colleague_handle, EDIT, 30000)
    if directory == "parts":
        colleague.close(colleague_handle)
    editor.lock_range(editor_handle, LOCK_OFFSET, 1)
    if directory == "parts":
        for offset in range(0, len(STALE), PART_BYTES):
            editor.write(editor_handle, STALE[offset:offset + PART_BYTES], offset)
            editor.flush(editor_handle)
    else:
        editor.read(editor_handle, 0, 64)
        editor.write(editor_handle, STALE)
    editor.close(editor_handle)
    if directory == "unflushed":
        colleague.close(colleague_handle)
    tree = server.wait_for_convergence(directory)
    is_kept = any(EDIT in content for content in tree.values()) or f"  {directory}/" in server.get_conflict_report()
    if not check(is_kept, f"{directory}: the colleague's edit has a copy or a listed notice", list(tree)) and hasattr(server, "run_command"):
        print(server.run_command(0, "versions", path).stdout, server.run_command(0, "conflicts", "--auxiliary").stdout)


def run_test(server):
    for directory in "unflushed", "parts":
        run_case(server, directory)


run_scenario(run_test, "--sites", "1", "--no-delay")
