#!/usr/bin/python3
"""Linux programs each repeat open, write and close on their own file. An open that crosses the break for publication makes the kernel
keep handle caching, so it never sends a CLOSE. Closed writes must reach the other site within 30 s (B5).

--control pauses for 0.3 s between all writes, so that no open crosses a break.
"""
from client_harness import IS_CONTROL, check, run_scenario, wait_until
from guest import run_guest

FILE_COUNT, CROSSING_WRITE_COUNT, EXPECTED_SIZE = 12, 50, 62
# The break comes 0.1 s after a write. The kernel reuses no cached handle for O_APPEND.
SCRIPT = rf"""
for index in $(seq {FILE_COUNT}); do
  perl -e 'for ($offset = 0; $offset < 400 && !-e "/tmp/stop"; $offset++) {{
    $is_crossing = $offset < {CROSSING_WRITE_COUNT};
    open(FILE, $is_crossing && $offset % 2 == 0 ? ">>" : "+<", "/first/log$ARGV[0]") && sysseek(FILE, $offset, 0) && syswrite(FILE, "N") && close(FILE)
      or die "PRECONDITION FAILED: write at $offset: $!";
    mkdir "/tmp/written$ARGV[0]" if $offset == {EXPECTED_SIZE};
    select(undef, undef, undef, $is_crossing && {int(not IS_CONTROL)} ? 0.07 + rand(0.04) : 0.3);
  }}' $index &
done
for index in $(seq {FILE_COUNT}); do until [ -e /tmp/written$index ]; do sleep 1; done; done
call_host check_sizes
touch /tmp/stop; wait
"""


def run_test(server):
    observer = server.connect(1)

    def list_outdated_files():
        return {name: metadata.size for name, metadata in observer.list_directory().items() if metadata.size < EXPECTED_SIZE}

    def check_sizes():
        check(wait_until(lambda: not list_outdated_files(), 30), f"site02 has {EXPECTED_SIZE} bytes of each file within 30 s", list_outdated_files())

    run_guest(server, SCRIPT, host_functions=[check_sizes], extra_programs=["perl"])


run_scenario(run_test, "--sites", "2", "--no-delay")
