#!/usr/bin/python3
"""K44 (B13): a program saves by deleting its document and creating it again. Its computer crashes between the two requests, and resets the connection after its reboot.

The document needs a name or a report. With --control that happens just after the create.
"""
import socket
import struct

from client_harness import CREATE, IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario, wait_until

PATH = "project/plan.dwg"


def list_reports(server, directory):
    outputs = [server.run_command(0, "conflicts", *arguments).stdout for arguments in ([], ["--auxiliary"])]
    return sorted({line[18:] for output in outputs for line in output.splitlines() if f"  {directory}/" in line and not line.startswith(" ")})


def run(server):
    editor = server.connect(0)
    editor.make_directory("project")
    editor.write_file(PATH, make_content("original"))
    editor.read_file(PATH)
    server.wait_for_convergence()
    editor.delete(PATH)
    if IS_CONTROL:
        editor.open(PATH, READ_WRITE, CREATE, 0x40)
    editor.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    editor.socket.shutdown(socket.SHUT_RD)  # It ends the receiving thread, and sends no FIN.
    editor.socket.close()
    observer = server.connect(0)
    wait_until(lambda: observer.read_tree("project") or list_reports(server, "project"))
    labels, reports = get_labels(server.wait_for_convergence("project")), list_reports(server, "project")
    check("original" in labels.values() or reports, "the document has a name or a report", (labels, reports))


run_scenario(run, "--sites", "2")
