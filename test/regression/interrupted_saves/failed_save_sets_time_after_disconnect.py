#!/usr/bin/python3
"""saves8-4: Alice copies over a file. Bob empties it, writes and disconnects. Alice then sets the write time, and her close fails.
The old content stays with her write time, so a retry that compares size and time skips it (C5, C6).

--control: Alice sets the time before Bob disconnects.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_status, make_content, require, run_scenario, wait_until

PATH, WRITE_TIME = "plan.dwg", 132444736000000000


def run_test(server):
    alice, bob, observer = (server.connect(0) for _ in range(3))
    observer.write_file(PATH, make_content("original"))
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    for client, handle, label in ((alice, alice_handle, "alice"), (bob, bob_handle, "bob")):
        client.set_size(handle, 0)
        client.write(handle, make_content(label))
    if IS_CONTROL:
        get_status(alice.set_basic_info, alice_handle, write_time=WRITE_TIME)
    bob.disconnect()
    require(wait_until(lambda: "disconnected" in server.get_conflict_report()), "the save of bob is reported as cut off")
    if not IS_CONTROL:
        get_status(alice.set_basic_info, alice_handle, write_time=WRITE_TIME)
    print(get_status(alice.close, alice_handle))
    content = server.wait_for_convergence()[PATH]
    has_alice_time = observer.get_metadata(PATH).write_time == WRITE_TIME
    check(not has_alice_time or content == make_content("alice"), "only the content of alice has WRITE_TIME", content[:8])


run_scenario(run_test, "--sites", "1", "--no-delay")
