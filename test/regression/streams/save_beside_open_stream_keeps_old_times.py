#!/usr/bin/python3
"""A file's data is saved and closed while a colleague has an unflushed write to a named stream of it, and the colleague then
disconnects. The save must advance the write and change times (S15), or rsync and robocopy skip it.

--control closes the stream before the save.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check, require, run_scenario


def run_test(server):
    editor, tagger, observer = server.connect(0), server.connect(0), server.connect(1)
    editor.write_file("plan.dwg", b"version 1")
    previous = editor.get_metadata("plan.dwg")
    stream = tagger.open("plan.dwg:tag", READ_WRITE, OPEN_IF)
    tagger.write(stream, b"red")
    if IS_CONTROL:
        tagger.close(stream)
    editor.write_file("plan.dwg", b"version 2")
    tagger.disconnect()
    require(server.wait_for_convergence() == {"plan.dwg": b"version 2"}, "both sites have the save")
    current = observer.get_metadata("plan.dwg")
    check(current.write_time > previous.write_time, "the write time advances", current.write_time - previous.write_time)
    check(current.change_time > previous.change_time, "the change time advances", current.change_time - previous.change_time)


run_scenario(run_test, "--sites", "2", "--no-delay")
