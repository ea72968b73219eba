#!/bin/busybox sh
# shellcheck shell=dash disable=SC2154,SC2164 # init.sh sets $credentials and the errexit option.
# The guest's part of TestLinuxKernelClient.
mount -t cifs //10.0.2.100/files /first -o "ip=10.0.2.100,vers=3.1.1,$credentials"
mount -t cifs //10.0.2.101/secret /second -o "ip=10.0.2.101,vers=3.1.1,$credentials"

has_content() { [ "$(cat "$1")" = "$2" ]; }

echo "step: a save at the first site replaces cached content at the second"
echo "version 0" >/first/plan
wait_until 30 has_content /second/plan "version 0"
for version in 1 2 3 4 5 6; do
	has_content /second/plan "version $((version - 1))" # The kernel defers the close, and keeps the lease and the pages.
	if [ $((version % 2)) = 0 ]; then
		echo "version $version" >/first/plan.tmp
		mv /first/plan.tmp /first/plan
	else
		echo "version $version" >/first/plan
	fi
	wait_until 2 has_content /second/plan "version $version"
	echo "version $version was visible after ${elapsed}0 ms"
done

# While one process holds a file open, the kernel gives its handle to later opens without asking the server.
echo "step: an open file keeps its version until it is closed"
exec 3</second/plan
echo "a longer version 7" >/first/plan
echo saved >/first/marker
wait_until 30 has_content /second/marker saved
[ "$(cat <&3)" = "version 6" ]
exec 3<&-
wait_until 2 has_content /second/plan "a longer version 7"

echo "step: earlier versions, also of a deleted directory"
has_version() { cat "$1"/* | grep -x "$2" >/dev/null; } # The sendfile of cat into a pipe hangs unless the file has a read lease.
wait_until 30 has_version /second/.sitefs-versions/plan "version 3"
for file in /second/.sitefs-versions/plan/*; do
	exec 3<"$file" # A second open must not cost the first its lease.
	has_content "$file" "$(head <&3)"
	exec 3<&-
done
mkdir -p /first/project/drawings
echo deleted >/first/project/drawings/site.dwg
wait_until 30 has_content /second/project/drawings/site.dwg deleted
rm -r /first/project
wait_until 30 has_version /second/.sitefs-versions/project/drawings/site.dwg deleted
cp -r /second/.sitefs-versions/project /second/recovered
has_version /second/recovered/drawings/site.dwg deleted

echo "step: large copy"
dd if=/dev/urandom of=/tmp/large bs=1M count=64
cp /tmp/large /first/large
wait_until 120 cmp /tmp/large /second/large
cp /second/large /second/copy
wait_until 120 cmp /tmp/large /first/copy

echo "step: git"
git config --global user.name test
git config --global user.email test@example.test
git config --global safe.directory '*'
git init -q --template= -b main /first/repository
cd /first/repository
for index in $(seq 40); do
	mkdir -p "directory$((index % 5))"
	seq "$index" 500 >"directory$((index % 5))/file$index"
done
git add .
git commit -qm first
git checkout -qb topic
git mv directory1 renamed
git rm -qr directory2
git commit -qm second
git checkout -q main
echo changed >>directory3/file3
git commit -qam third
git merge -q --no-edit topic
git gc -q
git fsck --full --no-progress
[ -z "$(git status --porcelain)" ]
head=$(git rev-parse HEAD)
is_replicated() {
	has_content /second/repository/.git/marker "done" && [ "$(git -C /second/repository rev-parse HEAD)" = "$head" ] &&
		git -C /second/repository fsck --full && [ -z "$(git --no-optional-locks -C /second/repository status --porcelain)" ]
}
echo "done" >.git/marker
wait_until 60 is_replicated
[ -z "$(find /first /second -name '*conflict*')" ]
cd /
umount /first /second
