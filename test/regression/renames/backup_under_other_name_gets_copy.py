"""edits1-7: offices that take turns get copies of a backup whose name lacks the stem. Control: plan-old.dwg."""

from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def test_backup_under_other_name_gets_copy(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    backup_path = "p/plan-old.dwg" if IS_CONTROL else "p/planOld.dwg"
    alice.write_file("p/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("p")
    for index, client in enumerate((bob, bob, alice)):
        client.read_file("p/plan.dwg")
        client.write_file(f"p/save{index}.tmp", make_content(f"edit{index}"))
        if client.has_path(backup_path):
            client.delete(backup_path)
        client.rename("p/plan.dwg", backup_path)
        client.rename(f"p/save{index}.tmp", "p/plan.dwg")
        labels = cluster.wait_for_convergence("p")
    check(len(labels) == 2, "only the document and its backup exist", labels)


run_scenario(test_backup_under_other_name_gets_copy, "--sites", "2")
