"""An editor keeps a file open for writing while a colleague in the same office saves it, and then replaces every byte unread.

It either flushes after its header, or locks the file for the save. The colleague's version needs a conflict copy (B13, C28).
--control does neither.
"""
from client_harness import *

HEADER_BYTES = 512
FLUSH_PUBLICATION_SECONDS = 6  # A flush becomes a version within 4 s (C3).


def run(server):
    colleague, editor = server.connect(0), server.connect(0)
    for style in ("flush", "lock"):
        path, content = f"{style}/plan.dwg", make_content("editor")
        colleague.make_directory(style)
        colleague.write_file(path, make_content("base"))
        handle = editor.open(path, READ_WRITE)
        editor.read(handle)
        colleague.write_file(path, make_content("colleague"))
        if style == "lock" and not IS_CONTROL:
            editor.lock_range(handle, 0, len(content))
        editor.write(handle, content[:HEADER_BYTES])
        if style == "flush" and not IS_CONTROL:
            editor.flush(handle)
            time.sleep(FLUSH_PUBLICATION_SECONDS)
        editor.write(handle, content[HEADER_BYTES:], HEADER_BYTES)
        editor.close(handle)
        labels = get_labels(server.wait_for_convergence(style))
        check("colleague" in labels.values(), f"the colleague's edit has a name in the style {style}", labels)


run_scenario(run, "--sites", "1")
