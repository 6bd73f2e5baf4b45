# The image that kubernetes/Containerfile builds, such as registry.example.com/baton-csi:0.3.0. Required.
image: ""

baton:
  # The controllers' URLs, such as [https://10.0.0.1:7400]. Required.
  api: []
  # A Secret in the release's namespace, with an admin token under `token`, and the cluster's `ca.pem`.
  secret: baton

controller:
  # With one, nothing would fence a dead node's volumes while the controller was on that node.
  replicas: 2
  nodeSelector: {}
  tolerations: []

node:
  # As `kubelet` and `sockets` in each host agent's host.toml.
  kubelet: /var/lib/kubelet
  sockets: /run/baton
  # Select the nodes that run a host agent, if not all do.
  nodeSelector: {}
  tolerations: [{operator: Exists}]

storageClass:
  name: baton
  default: false
  reclaimPolicy: Delete
  # `iops` and `bytesPerSecond`, and `csi.storage.k8s.io/fstype`, which is ext4 or xfs.
  parameters: {}

sidecars:
  provisioner: registry.k8s.io/sig-storage/csi-provisioner:v6.4.0
  resizer: registry.k8s.io/sig-storage/csi-resizer:v2.3.0
  snapshotter: registry.k8s.io/sig-storage/csi-snapshotter:v8.6.0
  registrar: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.18.0
