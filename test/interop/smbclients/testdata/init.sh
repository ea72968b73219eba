#!/bin/busybox sh
# shellcheck shell=dash disable=SC1091 # The test generates /parameters and /script.
# Process 1 of the guest. It starts the network and runs /script.
/bin/busybox --install -s /bin
export PATH=/usr/bin:/bin HOME=/tmp
trap 'echo "guest exit status $?"; dmesg | grep -i cifs; poweroff -f' EXIT
set -eu
. /parameters
mkdir -p /proc /dev /tmp /first /second
mount -t proc proc /proc
mount -t devtmpfs dev /dev
for module in /modules/*; do insmod "$module" 2>/dev/null || true; done # Some need CPU features that the emulator lacks.
ip address add 10.0.2.15/24 dev eth0
ip link set eth0 up
. /script
