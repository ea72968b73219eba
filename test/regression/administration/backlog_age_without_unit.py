#!/usr/bin/python3
"""`admin.max_backlog_age = 300` is accepted and means 300 ns, so every save fails the backlog check.

--control: the value is "300s". A refusal of the value with exit code 2 also passes.
"""
from operator_harness import *


def run_test(cluster):
    config_file = cluster.description["sites"][0]["config_file"]
    cluster.apply_fault("stop", "site01")
    text = open(config_file).read().replace("[admin]", '[admin]\nmax_backlog_age = ' + ('"300s"' if IS_CONTROL else "300"))
    with open(config_file, "w") as config:
        config.write(text)
    gateway = subprocess.Popen([f"{BIN_DIRECTORY}/sitefs", "gateway", "--config", config_file], stderr=subprocess.DEVNULL)
    get_check = lambda name: next((item for item in (cluster.query_json(0, "status") or {}).get("checks", []) if item["name"] == name), {})
    try:
        wait_until(lambda: gateway.poll() is not None or get_check("smb").get("is_healthy"))
        if gateway.poll() is not None:
            check_equal(gateway.poll(), 2, "exit code of the gateway")
            return
        client = cluster.connect(0)
        cluster.apply_fault("partition", "site01")
        client.write_file("plan.dwg", make_content("plan"))
        backlog = get_check("backlog")
        check(backlog["is_healthy"], "the backlog check passes just after a save", backlog["detail"])
    finally:
        gateway.terminate()
        gateway.wait(60)


run_scenario(run_test, "--sites", "1", "--no-delay")
