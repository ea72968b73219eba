#!/usr/bin/python3
"""clients10-9: a program on a Linux mount overwrites a file. Seconds later another program on that machine only reads it.

The write time must not change, and `cp -p` must preserve it, as on Samba (--samba). --control appends instead of overwriting.
"""
from guest import IS_CONTROL, run_guest, run_scenario

SCRIPT = r"""
cd /first
echo first > config.h; sleep 7; cat config.h > /dev/null; sleep 7
echo second REDIRECTION config.h; sleep 7
write_time=$(/usr/bin/stat -c %Y config.h)
cat config.h > /dev/null
/usr/bin/cp -p config.h /tmp/copy.h
check_equal "$(/usr/bin/stat -c %Y /tmp/copy.h)" "$write_time" "a copy after a read has the write time of the save"
"""


def run_test(server):
    run_guest(server, SCRIPT.replace("REDIRECTION", ">>" if IS_CONTROL else ">"))


run_scenario(run_test, "--sites", "2", "--no-delay")
