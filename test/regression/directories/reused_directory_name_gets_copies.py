"""edits1-1: a reused directory name gets copies of another project's files. Control: another name."""

from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def test_reused_directory_name_gets_copies(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    cluster.wait_for_convergence("p")
    bob.make_directory("p/Template - Copy")
    bob.write_file("p/Template - Copy/plan.dwg", make_content("template"))
    bob.rename("p/Template - Copy", "p/Tower")
    cluster.wait_for_convergence("p")
    alice.read_file("p/Tower/plan.dwg")
    alice.save_file("p/Tower/plan.dwg", "tower")
    cluster.wait_for_convergence("p")
    directory = "p/Other - Copy" if IS_CONTROL else "p/Template - Copy"
    bob.make_directory(directory)
    bob.write_file(f"{directory}/plan.dwg", make_content("template"))
    bob.rename(directory, "p/School")
    labels = cluster.wait_for_convergence("p/School")
    check(labels == {"plan.dwg": "template"}, "School has only the template", labels)


run_scenario(test_reused_directory_name_gets_copies, "--sites", "2")
