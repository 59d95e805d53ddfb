#!/usr/bin/env python3
"""As skew-6-fast, in a container that a witness knows of. The kubelet has the fast clock too."""

import importlib
import sys

sys.dont_write_bytecode = True
from harness.kubernetes import ApiServer
from machines import Machines

member = Machines.member


def member_in_a_pod(run, name, clocks):
    kubernetes = ApiServer(run)
    kubernetes.start_witness(run.addresses(), join_seconds=20)
    option = kubernetes.watched_pod(name)
    kubernetes.start_container("default", name, "app", ahead=30)
    return member(run, name, clocks=clocks, agent=option)


Machines.member = member_in_a_pod
importlib.import_module("skew-6-fast-clock")
