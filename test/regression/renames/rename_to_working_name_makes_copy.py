"""edits1-12: users who take turns under one working name get copies. Control: a new name each turn."""

from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def test_rename_to_working_name_makes_copy(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.write_file("p/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("p")
    for index, client in enumerate((bob, alice, bob)):
        working_path = f"p/plan in use {index if IS_CONTROL else 0}.dwg"
        client.read_file("p/plan.dwg")
        client.rename("p/plan.dwg", working_path)
        client.write_file(working_path, make_content(f"edit{index}"))
        client.rename(working_path, "p/plan.dwg")
        labels = cluster.wait_for_convergence("p")
    check(labels == {"plan.dwg": "edit2"}, "taking turns makes no copy", labels)


run_scenario(test_rename_to_working_name_makes_copy, "--sites", "2")
