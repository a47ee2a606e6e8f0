apiVersion: v2
name: volary
description: One bank's store replica, storage node and trainers
type: application
version: 0.1.0
kubeVersion: ">=1.25.0-0"
