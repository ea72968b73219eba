#!/usr/bin/python3
"""saves10-3 (ruling 5): ana replaces a directory that she has never read. It has 20 files of ben and one of cat.

Each author must be told. --control gives ben 3 files.
"""
import http.server
import json
import threading
import time

from testlib import IS_CONTROL, check, make_content, require, run_scenario, wait_until

messages = []


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        messages.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.end_headers()


def run_test(cluster):
    ana, ben, cat = cluster.connect("site01", "ana"), cluster.connect("site02", "ben"), cluster.connect("site02", "cat")
    names = [f"a{index:02}.dwg" for index in range(3 if IS_CONTROL else 20)]
    ben.make_directory("sheets")
    for name in names:
        ben.write_file(f"sheets/{name}", make_content(name))
    cat.write_file("sheets/z.dwg", make_content("cat"))
    cluster.wait_for_convergence()
    time.sleep(33)  # A version that has just arrived gets a conflict copy.
    ana.make_directory("next")
    ana.write_file("next/index.dwg", make_content("ana"))
    ana.rename("sheets", "sheets.old")
    ana.rename("next", "sheets")
    for name in [*names, "z.dwg"]:
        ana.delete(f"sheets.old/{name}")
    ana.delete("sheets.old")
    cluster.wait_for_convergence()
    require(ben.read_labels("sheets") == {"index.dwg": "ana"}, "the directory has no conflict copy")
    check(wait_until(lambda: {message["user"] for message in messages} >= {"ben", "cat"}, 30), "both authors are told", [message["user"] for message in messages])
    print(cluster.run_command("site02", "versions", f"sheets/{names[0]}").stdout)


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", f'portal.webhook_url = "http://127.0.0.1:{server.server_port}/"')
