#!/usr/bin/python3
"""operator2-6: beyond journal.max_records, mkdirs, renames and deletes get DISK_FULL, although the released manual says that they are accepted (C42).

--control: 1,000 directories are made, which is below the limit.
"""
from cluster import IS_CONTROL, SMBError, check, run_scenario

MAX_RECORDS = 100_000


def run_test(cluster):
    site = cluster.add_site("london", extra_config=f"[journal]\nmax_records = {MAX_RECORDS}")
    ana = site.connect("ana")
    site.proxy.set_online(False)
    for index in range(1000 if IS_CONTROL else MAX_RECORDS * 4 // 10):
        try:
            ana.make_directory(f"directory{index}")
        except SMBError as error:
            check(False, f"mkdir number {index + 1} is accepted", error.name)
            return


run_scenario(run_test)
