#!/usr/bin/python3
"""saves10-2: ana deletes two of cat's files while ben's site renames their directory. ana is told that ana has replaced her version.

No message may call cat's file a version of ana. --control omits the rename.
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
    ana, ben, cat = cluster.connect("site01", "ana"), cluster.connect("site02", "ben"), cluster.connect("site01", "cat")
    cat.make_directory("draft")
    for name in "abc":
        cat.write_file(f"draft/{name}.dwg", make_content(name))
    cluster.wait_for_convergence()
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        ben.rename("draft", "issued")
    cluster.drain("site02")
    for name in "ab":
        ana.delete(f"draft/{name}.dwg")
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    wait_until(lambda: messages, 20)
    time.sleep(3)
    require(len(ben.list_tree()) == 2, "one file remains")
    check(not any(message["user"] == "ana" and "Your version" in message["text"] for message in messages), "ana, who has saved nothing, is told of no version", messages)


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", f'portal.webhook_url = "http://127.0.0.1:{server.server_port}/"')
