#!/usr/bin/python3
"""history5-10, without sequencers, whose heartbeats would tell a dead link from a slow store.

An office's link drops for 2.5 s, returns for a moment and drops again. One READ of an uncached 3 MiB file spans both outages.

That READ must succeed or fail within 5 s (C3). Each round tries another duration of the moment.
--control leaves the link down throughout.
"""
import os
import threading
import time

from testlib import IS_CONTROL, SMBError, check, run_scenario

GAP_SECONDS = [0.3, 0.34, 0.38, 0.42] * (1 if IS_CONTROL else 4)


def run_read_across_two_outages(cluster):
    writer, reader, results = cluster.connect("site01", "ana"), cluster.connect("site03", "ben"), []
    for number, gap in enumerate(GAP_SECONDS):
        path = f"project{number}/model.rvt"
        writer.make_directory(f"project{number}")
        writer.write_file(path, os.urandom(3 << 20))
        cluster.wait_for_convergence()
        handle = reader.open(path)

        def read_middle():
            start_time = time.monotonic()
            try:
                reader.read(handle, 2 << 20, 65536)
            except SMBError:
                results.append(round(time.monotonic() - start_time, 1))
        cluster.apply_fault("partition", "site03")
        thread = threading.Thread(target=read_middle)
        thread.start()
        if not IS_CONTROL:
            time.sleep(2.5)
            cluster.apply_fault("heal", "site03")
            time.sleep(gap)
            cluster.apply_fault("partition", "site03")
        thread.join()
        cluster.apply_fault("heal", "site03")
        if max(results, default=0) > 5:
            break
        time.sleep(3)
    check(max(results, default=0) <= 5, "every READ that fails does so within 5 s", results)


run_scenario(run_read_across_two_outages, "--no-sequencer")
