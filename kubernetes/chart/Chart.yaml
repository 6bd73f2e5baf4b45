apiVersion: v2
name: baton-csi
description: Baton's driver for Kubernetes and KubeVirt
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.34.0-0"
