#!/usr/bin/python3
"""operator7-17 (G55): the documented cut-over run of `migrate` exits with 0 and omits an edit that kept the size and the write time.

--control lets the edit change the write time.
"""
from migration_harness import IS_CONTROL, Source, check, get_label, make_content, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"fees.xls": make_content("draft", 26112)})
        require(source.migrate().exit_status == 0, "the first run succeeds")
        source.write_files({"fees.xls": make_content("final", 26112)}, write_time=1_600_000_000 + 10 * IS_CONTROL)
        exit_status = source.migrate().exit_status
        label = get_label(cluster.connect(0).read_file("fees.xls"))
        check(label == "final" or exit_status == 3, "a cut-over that exits with 0 has the edit", label)


run_migration_scenario(run_test)
