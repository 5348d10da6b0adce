# Creates the store `inventory` on the volume of its first member. Apply it once, before group.yaml, and never to
# replace a lost volume. docs/kubernetes.md has the steps.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  # The name that the StatefulSet gives the claim of its first pod.
  name: data-inventory-0
  namespace: xalog
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: inventory-init
  namespace: xalog
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7420
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: xalog
          image: xalog
          args: [init, --json]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/xalog}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-inventory-0}
