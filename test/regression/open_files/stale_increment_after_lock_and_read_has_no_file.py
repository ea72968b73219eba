#!/usr/bin/python3
"""saves6-8 (B3): two users each add an increment to one version of a document. The second locks it, and reads some of the first's increment,
before it writes.

Both documents must be whole files. --control omits the read.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario


def run(server):
    editor, colleague = server.connect(0), server.connect(1)
    original, long_increment, short_increment = make_content("original", 60000), make_content("colleague", 5000), make_content("editor", 2000)
    server.connect(0).write_file("report.pdf", original)
    editor.read_file("report.pdf")
    server.wait_for_convergence()
    colleague.read_file("report.pdf")
    colleague.with_handle("report.pdf", lambda handle: colleague.write(handle, long_increment, len(original)), access=READ_WRITE)
    server.wait_for_convergence()
    handle = editor.open("report.pdf", READ_WRITE, options=0x40)
    editor.lock_range(handle, 1 << 30, 1)
    if not IS_CONTROL:
        editor.read(handle, len(original) + 4000, 1000)
    editor.write(handle, short_increment, len(original))
    editor.close(handle)
    tree = server.wait_for_convergence()
    for name, increment in ("colleague", long_increment), ("editor", short_increment):
        check(original + increment in tree.values(), f"the document of the {name} is a file", list(tree))


run_scenario(run, "--sites", "2", "--no-delay")
