#!/usr/bin/python3
"""Two users in paris collide several times a second. A save in london, whose puts take 2 s, needs a conflict copy of a version
of paris. Paris takes each name that london claims for that copy, so the save is not stored while the collisions go on.

--control has only one collision.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    distant, ana, ben, observer = london.connect(), paris.connect(), paris.connect("ben"), paris.connect()
    ben.write_file("plan.dwg", make_content("first"))
    require_condition(wait_until(lambda: "plan.dwg" in distant.list_directory()), "london lists the first version")
    distant.read_file("plan.dwg")
    is_finished = threading.Event()

    def collide():
        for index in range(1000):
            for client in (ana, ben):
                client.read_file("plan.dwg")
            ana.write_file("plan.dwg", make_content(f"ana{index}"))
            ben.write_file("plan.dwg", make_content(f"ben{index}"))
            if is_finished.wait(0.3):
                return

    def is_save_visible():
        names = [name for name in observer.list_directory() if "london" in name] + ["plan.dwg"]
        return any(get_label(observer.try_read_file(name)) == "distant" for name in names)

    ben.write_file("plan.dwg", make_content("second", 5000))
    require_condition(wait_until(lambda: distant.get_size("plan.dwg") == 5000), "london lists the second version")
    london.proxy.select_fault = lambda request: ("delay", 2) if request.method == "PUT" and request.key.startswith("entries/") else None
    distant.write_file("plan.dwg", make_content("distant"))
    if IS_CONTROL:
        is_finished.set()
    editors = threading.Thread(target=collide, daemon=True)
    editors.start()
    is_visible = wait_until(is_save_visible, 30, 0.5)
    is_finished.set()
    editors.join()
    check_condition(is_visible, "paris shows the save of london within 30 s")


run_scenario(run_test)
