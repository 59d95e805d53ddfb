apiVersion: v2
name: causeline
description: Causeline's monitors, its witness, and patches that attach its agent
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.30.0-0"
