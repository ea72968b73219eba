#!/bin/busybox sh
# shellcheck shell=dash disable=SC1091,SC2034 # The test generates /parameters and /script, which reads $elapsed.
# Process 1 of the guest. It starts the network and runs /script.
/bin/busybox --install -s /bin
export PATH=/usr/bin:/bin HOME=/tmp
trap 'echo "guest exit status $?"; dmesg | grep -i cifs; poweroff -f' EXIT
set -eu
. /parameters
mkdir -p /proc /dev /tmp /first /second /third
mount -t proc proc /proc
mount -t devtmpfs dev /dev
for module in /modules/*; do insmod "$module" 2>/dev/null || true; done # Some need CPU features that the emulator lacks.
ip address add 10.0.2.15/24 dev eth0
ip link set eth0 up

get_centiseconds() { cut -d' ' -f1 /proc/uptime | tr -d . | sed 's/^0*//'; }

# wait_until LIMIT_SECONDS COMMAND... repeats COMMAND until it succeeds, and sets $elapsed in centiseconds.
wait_until() {
	limit=$(($1 * 100))
	shift
	start=$(get_centiseconds)
	until "$@" >/tmp/output 2>&1; do
		[ $(($(get_centiseconds) - start)) -lt $limit ] || { echo "timeout: $*"; cat /tmp/output; exit 1; }
		usleep 20000
	done
	elapsed=$(($(get_centiseconds) - start))
}

. /script
