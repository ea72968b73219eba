"""edits1-5: drain times out after a save over an unread file. Control: the file is read first."""
import time

from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def test_delayed_review_blocks_drain(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.write_file("p/plot.pdf", make_content("alice"))
    cluster.wait_for_convergence("p")
    time.sleep(33)  # The version must be older than the arrival window of 30 s.
    if IS_CONTROL:
        bob.read_file("p/plot.pdf")
    bob.write_file("p/plot.pdf", make_content("bob"))
    require(wait_until(lambda: alice.read_label("p/plot.pdf") == "bob"), "the save reaches site01")
    result = cluster.run_command(1, "drain", "--timeout", "10s")
    check(result.returncode == 0, "drain succeeds once the save is stored", result.stdout.strip())


run_scenario(test_delayed_review_blocks_drain, "--sites", "2")
