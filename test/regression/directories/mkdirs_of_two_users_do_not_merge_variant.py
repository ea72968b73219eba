#!/usr/bin/python3
"""Two users in two offices make one directory at once, and copy files into it. The directories are not merged.

--control uses one account in both offices.
"""
from conflict_harness import *

FILE_COUNT = 20


def run_case(cluster):
    first, second = cluster.connect(0, "alice"), cluster.connect(2, "alice" if IS_CONTROL else "bob")
    first.make_directory("project")
    cluster.wait_for_convergence("project")
    for attempt in range(10):  # The second mkdir must precede the arrival of the first, about 150 ms later.
        parent_path = f"project/{attempt}"
        first.make_directory(parent_path)
        cluster.wait_for_convergence("project")
        second.make_directory(f"{parent_path}/Plots")
        if get_status(first.make_directory, f"{parent_path}/Plots") == "STATUS_SUCCESS":
            break
    else:
        require(False, "both mkdirs succeed")
    statuses = collections.Counter()
    for client, subdirectory in ((first, "plans"), (second, "sections")):
        client.make_directory(f"{parent_path}/Plots/{subdirectory}")
    for index in range(FILE_COUNT):
        for client, subdirectory in ((first, "plans"), (second, "sections")):
            statuses[get_status(client.write_file, f"{parent_path}/Plots/{subdirectory}/{index}.pdf", make_content(f"{subdirectory} {index}"))] += 1
        time.sleep(0.1)
    labels = cluster.wait_for_convergence(parent_path)
    check(list(statuses) == ["STATUS_SUCCESS"], "every write succeeds", dict(statuses))
    file_counts = collections.Counter(os.path.dirname(path) for path, label in labels.items() if label)
    check(file_counts == {"Plots/plans": FILE_COUNT, "Plots/sections": FILE_COUNT}, "Plots has both sites' files", dict(file_counts))
    names = sorted(first.list_directory(parent_path))
    check(names == ["Plots"], "there is one directory", names)
    dacls = {first.call_with_handle(f"{parent_path}/{name}", lambda handle: first.query_info(handle, 0, 3, 4)) for name in names}
    require(len(dacls) == 1, "the DACLs of the directories are equal")


run_scenario(run_case)
