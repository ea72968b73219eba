#!/usr/bin/python3
"""K42: the rename that starts a journal segment is slow, and a mkdir waits for it. Another office's new directory does not appear within 30 s.

Needs strace, and the right to trace a child. --control delays the rename by 1 s.
"""
from storage_harness import *


def start_requests(send_request, request_count):
    def send_requests():
        try:
            for index in range(request_count):
                send_request(index)
        except OSError:  # The scenario has ended.
            pass

    threading.Thread(target=send_requests, daemon=True).start()


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris")
    writer, colleague = london.connect("ana"), london.connect("dan")
    observer, remote = london.connect("ben", timeout=30), paris.connect("cara")
    writer.make_directory("sheets")
    writer.make_directory("issued")
    writer.write_file("sheets/first.dwg", make_content("first"))
    london.drain()
    time.sleep(2)  # The key-value stores allocate their logs at their first write.
    require_condition(wait_until(lambda: "issued" in remote.list_directory(), 60), "paris lists the directory")
    tracer = Node(cluster, "strace", ["strace", "-f", "-y", "-p", str(london.process.pid), "-e", "signal=none", "-e", "trace=renameat,renameat2",
                                      "-e", f"inject=renameat,renameat2:delay_enter={1 if IS_CONTROL else 200}s"], None).start(timeout=0)
    try:
        require_condition(wait_until(lambda: "attached" in tracer.read_log()), "strace attaches")
        start_requests(lambda index: writer.write_file(f"sheets/{index}.dwg", make_content(f"sheet {index}", 60 * KIB)), 600)
        require_condition(wait_until(lambda: "/journal/" in tracer.read_log(), 120), "the journal starts a segment")
        start_requests(lambda index: colleague.make_directory(f"sheets/{index}"), 1)
        time.sleep(3)
        remote.make_directory("issued/tower")
        paris.drain()
        try:
            is_listed = wait_until(lambda: "tower" in observer.list_directory("issued"), 30)
        except TimeoutError:
            is_listed = False
        check_condition(is_listed, "london lists the new directory within 30 s", tracer.read_log())
    finally:
        tracer.stop()


run_scenario(run_test)
