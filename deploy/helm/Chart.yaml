apiVersion: v2
name: causeline
description: Causeline's monitors, its witness, and patches that attach its agent
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.30.0-0"
