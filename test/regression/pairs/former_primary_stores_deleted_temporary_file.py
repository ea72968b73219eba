#!/usr/bin/python3
"""pairs-7: a user deletes a pending temporary file at the successor, while a put of it by the former primary is delayed.

--control stops the former primary before it reaches the store.
"""
import threading
import time

from pairlib import IS_CONTROL, check, drain_gateway, make_content, require, run_scenario, wait_for_protection, wait_until
from storage_harness import StoreProxy


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    observer, client = cluster.start_single("paris").connect("bob"), primary.connect()
    primary.cut_uplink(), standby.cut_uplink()
    time.sleep(4)
    client.write_file("export.tmp", make_content("export"))
    primary.cut_peer_link()
    time.sleep(6)
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.wait_for_share()
    client.reconnect(standby.smb_port)
    client.delete("export.tmp")
    is_put_sent, may_put_arrive = threading.Event(), threading.Event()

    def delay_put(request):
        if request.method == "PUT" and make_content("export") in request.body:
            is_put_sent.set()
            may_put_arrive.wait()

    proxy = StoreProxy(cluster.store_port)
    proxy.select_fault, primary.store_proxy.target_port = delay_put, proxy.port
    if not IS_CONTROL:
        primary.store_proxy.restore()
        require(is_put_sent.wait(60), "the former primary sends the put")
    primary.kill()
    standby.restore_uplink()
    drain_gateway(standby)
    may_put_arrive.set()
    wait_until(lambda: observer.exists("export.tmp"), 10)
    primary.restore_peer_link(), primary.restore_uplink()
    primary.start()
    drain_gateway(wait_for_protection(primary, standby)[0])
    check(wait_until(lambda: not observer.exists("export.tmp"), 15), "the deleted file stays deleted", list(observer.list_directory()))


run_scenario(run_test)
