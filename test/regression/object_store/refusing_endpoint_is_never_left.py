#!/usr/bin/python3
"""The first of two `store.endpoints` is a reverse proxy without a route, which answers 404 to every request. The gateway must use the
second, so that saves cross in both directions (B2, B5).

--control answers 502.
"""
import http.server
import pathlib
import threading

from client_harness import IS_CONTROL, check, require, run_scenario, wait_until


def restart_with_proxy(server, status_code):
    """Restarts site01 with a preferred endpoint that answers every request with status_code and no body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def send_status(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response_only(status_code)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_GET = do_PUT = do_HEAD = do_DELETE = send_status

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    server.apply_fault("stop", "site01")
    config = pathlib.Path(server.description["sites"][0]["config_file"])
    require(config.read_text().count("endpoints = [") == 1, "the configuration has one list of endpoints")
    config.write_text(config.read_text().replace("endpoints = [", f"endpoints = ['http://127.0.0.1:{proxy.server_port}', "))
    server.apply_fault("start", "site01")


def run_test(server):
    restart_with_proxy(server, 502 if IS_CONTROL else 404)
    first, second = server.connect_all()
    first.write_file("first.dwg", b"drawing")
    second.write_file("second.dwg", b"drawing")
    check(wait_until(lambda: second.exists("first.dwg") and first.exists("second.dwg"), 35), "both saves cross within 35 s")


if __name__ == "__main__":
    run_scenario(run_test, "--sites", "2", "--no-delay", "--no-sequencer")
