# Tells CDI how to make a VM's disks on Baton. CDI makes an empty one for each StorageClass, so apply this over it:
#   kubectl apply --server-side -f kubernetes/storage-profile.yaml
apiVersion: cdi.kubevirt.io/v1beta1
kind: StorageProfile
metadata:
  name: baton # the StorageClass's
spec:
  cloneStrategy: csi-clone
  claimPropertySets:
    - {accessModes: [ReadWriteMany], volumeMode: Block}
    - {accessModes: [ReadWriteOnce], volumeMode: Block}
    - {accessModes: [ReadWriteOnce], volumeMode: Filesystem}
