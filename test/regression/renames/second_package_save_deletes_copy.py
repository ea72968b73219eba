"""edits1-2: a stale editor's second save of a package deletes the conflict copy. Control: one save."""

from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def save_package(client, label):
    directory = f"p/x.pages.sb-1234abcd-{label}"
    client.make_directory(directory)
    client.make_directory(f"{directory}/x.pages")
    client.write_file(f"{directory}/x.pages/Index.zip", make_content(label))
    client.rename("p/x.pages", f"{directory}/old.pages")
    client.rename(f"{directory}/x.pages", "p/x.pages")
    client.delete_tree(directory)


def test_second_package_save_deletes_copy(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.make_directory("p/x.pages")
    alice.write_file("p/x.pages/Index.zip", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.read_file("p/x.pages/Index.zip")
    save_package(alice, "alice")
    cluster.wait_for_convergence("p")
    for index in range(1 if IS_CONTROL else 2):
        save_package(bob, f"bob{index}")
        labels = cluster.wait_for_convergence("p")
        check("alice" in labels.values(), f"the edit of alice has a name after save {index}", labels)


run_scenario(test_second_package_save_deletes_copy, "--sites", "2")
