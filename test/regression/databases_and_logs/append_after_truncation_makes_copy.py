"""edits1-11: an append to a log that a colleague emptied makes an empty copy. Control: a header remains."""

from conflict_harness import IS_CONTROL, check, run_scenario

APPEND_DATA = 0x4


def test_append_after_truncation_makes_copy(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    bob.make_directory("p")
    bob.write_file("p/plot.log", b"job 1\n")
    cluster.wait_for_convergence("p")
    alice.read_file("p/plot.log")
    header = b"jobs\n" if IS_CONTROL else b""
    alice.write_file("p/plot.log", header)
    cluster.wait_for_convergence("p")
    handle = bob.open("p/plot.log", APPEND_DATA)
    bob.write(handle, b"job 2\n", len(header))
    bob.close(handle)
    labels = cluster.wait_for_convergence("p")
    check(list(labels) == ["plot.log"], "an append makes no copy", labels)


run_scenario(test_append_after_truncation_makes_copy, "--sites", "2")
