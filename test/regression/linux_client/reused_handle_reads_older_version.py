#!/usr/bin/python3
"""Another site's save arrives while a Linux program has a file open with O_RDWR for the second time. The program closes it, reads the
new version with O_RDONLY, and then opens it with O_RDWR again. That read must not return the earlier version (B6).

--control waits 1.5 s after the close, until the kernel has sent its CLOSE.
"""
from client_harness import IS_CONTROL, require, run_scenario, wait_until
from guest import run_guest

NAMES = [f"file{index}" for index in range(6)]
# The kernel keeps a reused handle for 1 s. So the connection to the host is opened first.
SCRIPT = r"""
for name in NAMES; do
  perl -e '$path = "/first/$ARGV[0]";
    sub read_file { my $file; open($file, $_[0], $path) && sysread($file, $content, 9) && close($file) ? $content : "error: $!" }
    read_file("+<"); open(FILE, "+<", $path) or die "PRECONDITION FAILED: open: $!";
    syswrite(STDOUT, "save_file $ARGV[0]\n"); <STDIN>; select(undef, undef, undef, 0.1); close(FILE);
    select(undef, undef, undef, DELAY_SECONDS);
    $reads = join(", ", map { read_file($_) } "<", "+<", "<", "+<");
    print STDERR $reads =~ /version 2.*version 1/ ? "FAIL: " : "ok:   ", "reads of $path: $reads\n"' $name <>/dev/tcp/10.0.2.102/445 >&0
done
"""


def run_test(server):
    observer, colleague = server.connect_all()
    for name in NAMES:
        colleague.write_file(name, b"version 1")
    server.wait_for_convergence()

    def save_file(name):
        write_time = observer.list_directory()[name].write_time
        colleague.write_file(name, b"version 2")
        require(wait_until(lambda: observer.list_directory()[name].write_time != write_time, interval=0.01), "the save reaches site01")

    script = SCRIPT.replace("DELAY_SECONDS", "1.5" if IS_CONTROL else "0").replace("NAMES", " ".join(NAMES))
    run_guest(server, script, host_functions=[save_file], extra_programs=["perl"])


run_scenario(run_test, "--sites", "2", "--no-delay")
