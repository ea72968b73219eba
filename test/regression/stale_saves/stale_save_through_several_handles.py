"""edits1-3: a stale save that reopens the file for each quarter makes no copy. Control: one handle."""

from conflict_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario


def test_stale_save_through_several_handles(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.write_file("p/model.dat", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.read_file("p/model.dat")
    alice.write_file("p/model.dat", make_content("alice"))
    cluster.wait_for_convergence("p")
    content = make_content("bob")
    part_size = len(content) // (1 if IS_CONTROL else 4)
    for offset in range(0, len(content), part_size):
        handle = bob.open("p/model.dat", READ_WRITE)
        bob.write(handle, content[offset:offset + part_size], offset)
        bob.close(handle)
    labels = cluster.wait_for_convergence("p")
    if not check("alice" in labels.values(), "the edit of alice has a name", labels):
        cluster.print_versions("p/model.dat")


run_scenario(test_stale_save_through_several_handles, "--sites", "2")
