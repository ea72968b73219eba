#!/bin/busybox sh
# shellcheck shell=dash disable=SC2154,SC2164 # init.sh sets $credentials and the errexit option.
# The guest's part of TestLinuxKernelClientWithTwoVolumes. The kernel uses one session for both mounts.
mount -t cifs //10.0.2.100/files /first -o "ip=10.0.2.100,vers=3.1.1,$credentials"
mount -t cifs //10.0.2.100/airport /second -o "ip=10.0.2.100,vers=3.1.1,$credentials"
[ "$(grep -c '^[0-9]*) ConnectionId' /proc/fs/cifs/DebugData)" = 1 ]

has_content() { [ "$(cat "$1")" = "$2" ]; }

echo "step: copies and moves between volumes"
dd if=/dev/urandom of=/tmp/model bs=1M count=3 status=none
cp /tmp/model /first/model
/usr/bin/install /first/model /second/copy # It tries a clone, then copy_file_range.
cmp /tmp/model /second/copy
mv /second/copy /first/moved
cmp /tmp/model /first/moved
[ ! -e /second/copy ]

echo "step: a save in one volume outlasts the stop of the other"
exec 3>/first/plan 4>/second/plan
echo first >&3
sync /first/plan
echo first >&4
sync /second/plan
wget -qO- http://10.0.2.101/drain
wait_until 60 touch /first/marker
if touch /second/marker; then exit 1; fi
echo second >&3
sync /first/plan
exec 3>&- 4>&-

echo "step: the mount works again after the volume's start"
wget -qO- http://10.0.2.101/resume
wait_until 60 has_content /second/plan first
mount -t cifs //10.0.2.100/files /third -o "ip=10.0.2.100,vers=3.1.1,nosharesock,nolease,cache=none,$credentials"
has_content /third/plan "first
second"
