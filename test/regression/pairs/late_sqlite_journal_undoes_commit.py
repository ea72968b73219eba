#!/usr/bin/python3
"""pairs7-1: the successor's put of a revived SQLite journal reaches the store after the former primary's commit. A reader must not roll that back.

A proxy holds the put, and the former primary loses its uplink before it can delete the journal. --control drops the put.
"""
import threading

import sqlite_vfs
from pairlib import IS_CONTROL, Proxy, SMBError, allocate_port, check_equal, drain_gateway, isolate_primary, require, run_scenario, wait_for_protection, wait_until
from storage_harness import StoreProxy

PATH, QUERY = "rooms.db", "SELECT count(*) FROM rooms WHERE level = 1"
sqlite_vfs.SMBError = SMBError  # sqlite_vfs imports the exception of another SMB client.


def call_after_sync(sync_count, action):
    """Runs action once, after SQLite has flushed sync_count times."""
    original_sync, calls = sqlite_vfs.SMBFile.xSync, []

    def sync_file(file, flags):
        original_sync(file, flags)
        calls.append(file)
        if len(calls) == sync_count:
            action()

    sqlite_vfs.SMBFile.xSync = sync_file


def run_test(cluster):
    first, second, paris = gateways = cluster.add_gateway("london", "a"), cluster.add_gateway("london", "b"), cluster.add_gateway("paris")
    first.peer, second.peer = second, first
    http_proxies, held_keys = {gateway: StoreProxy(cluster.store_port) for gateway in gateways}, set()
    is_put_held, is_put_released = threading.Event(), threading.Event()

    def refuse_fence(request):
        """Keeps the held put valid for longer than the minute after which other gateways fence its intent."""
        return ("reset",) if request.method == "PUT" and request.key in held_keys and not is_put_released.is_set() else None

    for gateway in gateways:
        http_proxies[gateway].select_fault = refuse_fence
        gateway.store_proxy = Proxy(http_proxies[gateway].port)
        gateway.sequencer_proxy = Proxy(allocate_port())  # Without a sequencer, each gateway sends its own puts.
        gateway.write_config()
        gateway.start()
    primary, standby = wait_for_protection(first, second)
    paris.wait_for_share()
    bob, writer = paris.connect("bob"), sqlite_vfs.SMBVFS(primary.connect("ana"))
    writer.execute_sql(PATH, sqlite_vfs.make_table_sql(40))
    drain_gateway(primary)

    def hold_journal_put(request):
        if request.method == "PUT" and request.key.startswith("entries/") and b"-journal" in request.body:
            held_keys.add(request.key)
            is_put_held.set()
            is_put_released.wait()
            return ("reset",) if IS_CONTROL else None

    http_proxies[standby].select_fault = hold_journal_put
    call_after_sync(2, lambda: isolate_primary(primary))
    writer.execute_sql(PATH, "UPDATE rooms SET level = 1 WHERE id <= 10")
    committed = primary.connect("ana").read_file(PATH)
    require(is_put_held.wait(60), "the successor sends the put of the journal")
    standby.kill()
    primary.restore_uplink()
    require(wait_until(lambda: bob.read_file(PATH) == committed, 90), "the former primary stores the commit")
    primary.cut_uplink()
    is_put_released.set()
    wait_until(lambda: bob.exists(PATH + "-journal"), 5 if IS_CONTROL else 90)
    check_equal(sqlite_vfs.SMBVFS(bob).execute_sql(PATH, QUERY), [(10,)], "paris reads the 10 committed rows")


run_scenario(run_test)
