#!/usr/bin/python3
"""One edit by another office inside a renumbering makes a gateway answer no request, in any directory, for many seconds.

uploader.breakOrderCycle runs under replica.writerMu, which the feed then waits for, so it must be linear in the length of the chain.
site03 renumbers during a partition, so that the result does not depend on the client's speed. With --control nobody edits.
"""
from testlib import *

FILE_COUNT, MAX_SAVE_SECONDS = 5000, 3


def scenario(cluster):
    writer, colleague, editor = cluster.connect("site03", "ana"), cluster.connect("site03", "observer", timeout=150), cluster.connect("site01")
    writer.make_directory("sheets")
    writer.make_directory("other project")
    for index in range(FILE_COUNT):
        writer.write_file(f"sheets/A{index}.dwg", make_content(f"sheet {index}", 500))
    cluster.drain("site03")
    require(wait_until(lambda: editor.exists(f"sheets/A{FILE_COUNT - 1}.dwg")), "site01 shows the last sheet")
    cluster.apply_fault("partition", "site03")
    if not IS_CONTROL:
        editor.read_file("sheets/A100.dwg")
        editor.write_file("sheets/A100.dwg", make_content("edit", 600))
        cluster.drain("site01")
    for index in reversed(range(FILE_COUNT)):
        writer.rename(f"sheets/A{index}.dwg", f"sheets/A{index + 1}.dwg")
    cluster.apply_fault("heal", "site03")
    durations, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        try:
            colleague.write_file(f"other project/{len(durations)}.txt", b"text")
        except TimeoutError:
            pass  # Its duration fails the check.
        durations.append(time.monotonic() - start_time)
        time.sleep(0.2)
    print(f"file_count={FILE_COUNT} save_count={len(durations)} slowest_save_seconds={max(durations):.2f}")
    check(max(durations) < MAX_SAVE_SECONDS, f"each save in another directory takes under {MAX_SAVE_SECONDS} s", max(durations))


run_scenario(scenario)
