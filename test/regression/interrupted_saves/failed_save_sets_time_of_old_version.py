#!/usr/bin/python3
"""saves7-10: Alice copies over a file. Bob empties and writes it before she sets the write time, so her close fails. Bob then
disconnects. The old content stays with Alice's write time, so a retry that compares size and time skips it (C5, C6).

--control: Alice sets the time before Bob empties the file.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_status, make_content, run_scenario

PATH, WRITE_TIME = "plan.dwg", 132444736000000000


def run_test(server):
    alice, bob, observer = (server.connect(0) for _ in range(3))
    observer.write_file(PATH, make_content("original"))
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    alice.set_size(alice_handle, 0)
    alice.write(alice_handle, make_content("alice"))
    if IS_CONTROL:
        alice.set_basic_info(alice_handle, write_time=WRITE_TIME)
    bob.set_size(bob_handle, 0)
    bob.write(bob_handle, make_content("bob"))
    if not IS_CONTROL:
        get_status(alice.set_basic_info, alice_handle, write_time=WRITE_TIME)
    print(get_status(alice.close, alice_handle))
    bob.disconnect()
    content = server.wait_for_convergence()[PATH]
    has_alice_time = observer.get_metadata(PATH).write_time == WRITE_TIME
    check(not has_alice_time or content == make_content("alice"), "only the content of alice has WRITE_TIME", content[:8])


run_scenario(run_test, "--sites", "1", "--no-delay")
