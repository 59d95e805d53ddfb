"""Disks that can be frozen, one for each monitor. They need root and loop devices."""

import time

from harness.processes import sh


def mount_disks(c):
    for i in c.members:
        c.data(i).mkdir()
        disk = c.work / f"disk-{i}"
        sh(f"truncate -s 1g {disk}; mkfs.ext4 -q {disk}; mount -o loop {disk} {c.data(i)}")
        c.mounts.append(c.data(i))


def stall_disks(c):
    """All stall for 2.5 s, and then work for 1 s."""
    try:
        sh(";".join(f"fsfreeze -f {c.data(i)}" for i in c.members))
        time.sleep(2.5)
    finally:
        sh(";".join(f"fsfreeze -u {c.data(i)}" for i in c.members))
    time.sleep(1)
