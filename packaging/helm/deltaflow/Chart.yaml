apiVersion: v2
name: deltaflow
description: A fault-tolerant DeltaFlow cluster, which keeps standing SQL queries up to date over live streams
type: application
# `./release` sets both versions to the program's.
version: 0.0.0
appVersion: 0.0.0
# The chart needs the label that holds a pod's ordinal, and the `sleep` action of a lifecycle hook.
kubeVersion: ">=1.30.0-0"
