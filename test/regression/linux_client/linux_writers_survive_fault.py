#!/usr/bin/python3
"""On the Linux kernel client, writers must go on through a kill of a single gateway and through a pair's takeover.

The fault comes in the middle of a large copy and of a SQLite transaction, both with answered but unflushed writes, and while
a descriptor with such writes is idle. No call may fail, and every byte must be right.

The copy's last requests are lost in flight. linux_reset_in_mid_send_fails_copy.py has a fault during their transmission.
--control leaves the faults out.
"""
import hashlib
import sqlite3
import time
import types

from guest import run_guest
from pairlib import IS_CONTROL, PASSWORD, Proxy, check, drain_gateway, log, run_scenario

COPY_MEBIBYTES, ROW_COUNT = 128, 2000
# sync sends WRITE, but no FLUSH. The small page cache makes SQLite write to the database before its commit.
SCRIPT = rf"""
cd /first/SITE
head -c {(1 << 20) + 1} /dev/urandom >/tmp/block
for index in $(seq {COPY_MEBIBYTES}); do cat /tmp/block; done >/tmp/source
mkfifo /tmp/statements /tmp/answers
sqlite3 -bail -vfs unix-excl rooms.db </tmp/statements >/tmp/answers & sqlite_pid=$!
exec 7>/tmp/statements 8</tmp/answers
run_sql() {{ echo "$1; select 'done';" >&7; read -r -u 8; }}
run_sql "pragma cache_size=10; create table rooms as select value as id, 'old' || printf('%0500d', value) as name from generate_series(1, {ROW_COUNT})"
run_sql "begin; update rooms set name = 'new' || substr(name, 4) where id <= {ROW_COUNT // 2}"
exec 9>idle.txt; echo unflushed >&9; sync
cp /tmp/source model.rvt 7>&- 9>&- & copy_pid=$!
sleep 4
kill -0 $copy_pid || echo PRECONDITION FAILED: the copy has ended
call_host drop_requests
until [ "$counters" = "$(cat /proc/net/dev)" ]; do counters=$(cat /proc/net/dev); sleep 1; done
call_host apply_fault
run_sql "update rooms set name = 'new' || substr(name, 4) where id > {ROW_COUNT // 2}; commit"
wait $copy_pid; copy_status=$?
exec 7>&- 9>&-; wait $sqlite_pid; sqlite_status=$?
call_host report_result $copy_status $sqlite_status $(md5sum </tmp/source)
"""


def check_writers(cluster, gateway, replace_gateway):
    address, site, serving, results = Proxy(gateway.smb_port), gateway.site, [gateway], []
    address.bytes_per_second = 8 << 20
    gateway.connect().make_directory(site)

    def drop_requests():
        if not IS_CONTROL:
            address.cut()

    def apply_fault():
        if not IS_CONTROL:
            start_time = time.monotonic()
            gateway.kill()
            serving[0] = replace_gateway()
            address.target_port = serving[0].smb_port
            serving[0].wait_for_share()
            address.restore()
            log(f"{site} serves again after {time.monotonic() - start_time:.1f} s")
        address.bytes_per_second = None

    def report_result(*values):
        results.extend(values)

    server = types.SimpleNamespace(directory=cluster.directory, ports=[address.port] * 2, user="ana", password=PASSWORD)
    run_guest(server, SCRIPT.replace("SITE", site), host_functions=[drop_requests, apply_fault, report_result])
    drain_gateway(serving[0])
    tree = serving[0].connect("bob").read_tree(site)
    check(results[:2] == ["0", "0"], f"{site}: cp and sqlite3 exit with status 0", results[:2])
    if not check(sorted(tree) == ["idle.txt", "model.rvt", "rooms.db"], f"{site}: the directory has the three files", sorted(tree)):
        return
    check(hashlib.md5(tree["model.rvt"]).hexdigest() == results[2], f"{site}: the copy equals its source")
    check(tree["idle.txt"] == b"unflushed\n", f"{site}: the idle descriptor's close saves its write", tree["idle.txt"])
    database = sqlite3.connect(":memory:")
    database.deserialize(tree["rooms.db"])
    check(database.execute("pragma integrity_check").fetchall() == [("ok",)], f"{site}: the database is intact")
    expected_rows = [(index, f"new{index:0500}") for index in range(1, ROW_COUNT + 1)]
    check(database.execute("select * from rooms").fetchall() == expected_rows, f"{site}: the database has the whole transaction")


def run_test(cluster):
    single = cluster.start_single("paris")
    check_writers(cluster, single, lambda: single.start() or single)
    primary, standby = cluster.start_pair("london")
    check_writers(cluster, primary, lambda: standby)


run_scenario(run_test)
