"""A state directory on a loop device, whose image can be copied and restored. Needs root and mkfs."""
import os
import subprocess

from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, wait_for_protection, wait_until


class DiskImage:
    def __init__(self, gateway):
        """Moves the state directory of a pairlib.Gateway that has not started to a new ext4."""
        self.path, self.mount_directory = f"{gateway.directory}/disk.img", f"{gateway.directory}/disk"
        os.mkdir(self.mount_directory)
        subprocess.run(["truncate", "-s", "4G", self.path], check=True)
        subprocess.run(["mkfs.ext4", "-q", self.path], check=True)
        self.mount()
        gateway.state_directory = f"{self.mount_directory}/sitefs"
        gateway.write_config()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.path, self.mount_directory], check=True)

    def unmount(self):
        subprocess.run(["umount", self.mount_directory], check=True)

    def copy_image(self):
        self.unmount()
        subprocess.run(["cp", "--sparse=always", self.path, self.path + ".backup"], check=True)
        self.mount()

    def restore_image(self):
        self.unmount()
        os.rename(self.path + ".backup", self.path)
        self.mount()


def start_office(members):
    """Returns the member that serves, or None if none does within 60 s."""
    for member in members:
        member.start()
    return wait_until(lambda: next((member for member in members if member.is_serving()), None), 60)


def save_and_stop(members, label):
    serving = start_office(members)
    if len(members) > 1:
        serving = wait_for_protection(*members)[0]
    require(serving, "the office serves")
    serving.connect().write_file("plan.dwg", make_content(label))
    drain_gateway(serving)
    for member in sorted(members, key=lambda member: member is serving):
        member.stop()


def check_restored_office(cluster, member_names):
    members = [cluster.add_gateway("london", name) for name in member_names]
    if len(members) > 1:
        members[0].peer, members[1].peer = reversed(members)
    images = [DiskImage(member) for member in members]
    try:
        save_and_stop(members, "version 1")
        for image in images:
            image.copy_image()
        save_and_stop(members, "version 2")
        for member, image in zip(members, images):
            image.restore_image()
            if not IS_CONTROL:
                member.cut_uplink()
        serving = start_office(members)
        label = get_label(serving.connect().read_file("plan.dwg")) if serving else None
        check(label in (None, "version 2"), "the restored office is closed or serves version 2", label)
    finally:
        for image in images:
            subprocess.run(["umount", "--lazy", image.mount_directory], check=False)
