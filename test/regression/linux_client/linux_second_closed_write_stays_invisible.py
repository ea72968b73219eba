#!/usr/bin/python3
"""A Linux program writes a file and closes it, opens it again at once, and 0.3 s later writes and closes it again.

Another machine of that office must then read both writes (B8). Each mount has its own client GUID. --control waits 2 s before the second open.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest

SCRIPT = r"""
perl -e 'for $name (@ARGV) {
    open(FILE, "+<", "/first/$name") && syswrite(FILE, "A") && close(FILE) or die "PRECONDITION FAILED: first write: $!";
    sleep DELAY_SECONDS;
    open(FILE, "+<", "/first/$name") or die "PRECONDITION FAILED: second open: $!";
    select(undef, undef, undef, 0.3);
    sysseek(FILE, 1, 0) && syswrite(FILE, "B") && close(FILE) or die "PRECONDITION FAILED: second write: $!";
    open(FILE, "<", "/second/$name") && sysread(FILE, $content, 100) && close(FILE) or die "PRECONDITION FAILED: read: $!";
    print $content eq "AB--" ? "ok:  " : "FAIL:", " the second machine reads AB-- from $name; got $content\n";
  }' NAMES
"""
NAMES = [f"plan{index}.dwg" for index in range(5)]


def run(server):
    client = server.connect(0)
    for name in NAMES:
        client.write_file(name, b"----")
    server.ports *= 2
    run_guest(server, SCRIPT.replace("DELAY_SECONDS", "2" if IS_CONTROL else "0").replace("NAMES", " ".join(NAMES)), extra_programs=["perl"])


run_scenario(run, "--sites", "1", "--no-delay")
