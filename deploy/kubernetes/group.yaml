# The store `inventory` as a group of three, one in each zone. docs/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: inventory
  namespace: xalog
  labels: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
spec:
  clusterIP: None
  # A member becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
  ports:
    - {name: grpc, port: 7420}
    - {name: metrics, port: 7421}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: inventory
  namespace: xalog
spec:
  # Keep the default unhealthyPodEvictionPolicy: a member that is not ready may be the one that an election needs.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: inventory
  namespace: xalog
spec:
  serviceName: inventory
  replicas: 3
  # No member is ready without the others.
  podManagementPolicy: Parallel
  # A rolling update would stop a member while one with a lower ordinal is down. Run replace-pods instead.
  # The null removes the default that the API server has added to an existing StatefulSet.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
  template:
    metadata:
      labels: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
    spec:
      automountServiceAccountToken: false
      # A service named xalog would set XALOG_* variables.
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: xalog, app.kubernetes.io/instance: inventory}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7420
        # The default would visit every file at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: xalog
          image: xalog
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: DOMAIN, value: inventory.xalog.svc.cluster.local}
            - {name: XALOG_ADVERTISE, value: "$(POD_NAME).$(DOMAIN):7420"}
            - name: XALOG_PEER
              value: inventory-0.$(DOMAIN):7420,inventory-1.$(DOMAIN):7420,inventory-2.$(DOMAIN):7420
            # Required, so that no pod serves a store that init.yaml has created on a replaced volume.
            - name: XALOG_STORE_ID
              valueFrom:
                configMapKeyRef: {name: inventory, key: store-id}
            - {name: XALOG_TLS_CERTIFICATE, value: /etc/xalog/tls/tls.crt}
            - {name: XALOG_TLS_KEY, value: /etc/xalog/tls/tls.key}
            - {name: XALOG_TLS_CA, value: /etc/xalog/tls/ca.crt}
          ports:
            - {name: grpc, containerPort: 7420}
            - {name: metrics, containerPort: 7421}
          # Evictions stop the next member as soon as this one is ready.
          readinessProbe:
            httpGet: {path: /health, port: metrics}
            periodSeconds: 2
          # Unlike /health, it also succeeds during a recovery, a catch-up and the loss of the quorum.
          livenessProbe:
            httpGet: {path: /metrics, port: metrics}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            # A CPU limit would pause every commit while the member is throttled.
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/xalog}
            # Without subPath, so that a renewed certificate arrives.
            - {name: tls, mountPath: /etc/xalog/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: inventory-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
