#!/usr/bin/python3
"""assumptions-3 (C38): versioning is suspended while a save's put is in flight, and again during that of a colleague's save, which destroys the first.

--control leaves versioning enabled.
"""
from s3_mock import start_mock
from storage_harness import IS_CONTROL, check_condition, require_condition, run_scenario, wait_until


def run_test(cluster):
    store = start_mock(cluster)
    execute_request = store.execute_request

    def suspend_during_entry_put(request):
        store.versioning_status = "Suspended" if request.method == "PUT" and request.key.startswith(".sitefs/entries/") else "Enabled"
        return execute_request(request)

    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    if not IS_CONTROL:
        store.execute_request = suspend_during_entry_put
    ana.write_file("plan.dwg", b"version of ana")
    london.drain()
    require_condition(wait_until(lambda: ben.read_file("plan.dwg") == b"version of ana"), "the file reaches paris")
    ben.write_file("plan.dwg", b"version of ben")
    paris.drain()
    rome = cluster.add_gateway("rome")  # The other gateways have the first version in their caches.
    ana = rome.connect("ana")
    require_condition(wait_until(lambda: ana.read_file("plan.dwg") == b"version of ben"), "the file reaches rome")
    contents = [ana.try_read_file(f".sitefs-versions/plan.dwg/{name}") for name in ana.list_directory(".sitefs-versions/plan.dwg")]
    check_condition(b"version of ana" in contents, "ana can open her replaced version", contents)


run_scenario(run_test)
