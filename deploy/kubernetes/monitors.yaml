# Five monitors, for applications in the same namespace. Push the image of ../Dockerfile to your
# registry and name it below. Then, before you apply this file:
#   causeline credentials credentials
#   kubectl create secret generic causeline-monitor --from-file=credentials/monitor
#   kubectl create secret generic causeline-agent --from-file=credentials/agent
apiVersion: v1
kind: ConfigMap
metadata: {name: causeline}
data:
  CAUSELINE_CLUSTER: causeline-0.causeline:7400,causeline-1.causeline:7400,causeline-2.causeline:7400,causeline-3.causeline:7400,causeline-4.causeline:7400
---
apiVersion: v1
kind: Service
metadata: {name: causeline}
spec:
  clusterIP: None
  # Monitors must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {app: causeline}
  ports:
    - {name: agents, port: 7400}
    - {name: peers, port: 7401}
    - {name: ledger, port: 7402}
    - {name: https, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: causeline}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: causeline}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: causeline}
spec:
  serviceName: causeline
  replicas: 5
  podManagementPolicy: Parallel
  # A rollout leaves each monitor time to warm up.
  minReadySeconds: 120
  selector:
    matchLabels: {app: causeline}
  template:
    metadata:
      labels: {app: causeline}
    spec:
      securityContext: {fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: causeline}
      # No zone gets three monitors, so all five need three zones. Fewer zones than minDomains count
      # as if one were empty, which makes maxSkew the most for each.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 2
          minDomains: 5
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: causeline}
      containers:
        - name: monitor
          image: causeline:0.6.0
          args: [monitor, --dir=/var/lib/causeline, "--address=$(POD).causeline:7400", --bind=0.0.0.0, --credentials=/credentials]
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          envFrom:
            - configMapRef: {name: causeline}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Some JDKs do not see the container's limit, and would size the heap by the node.
            - name: MEMORY_LIMIT
              valueFrom:
                resourceFieldRef: {resource: limits.memory}
            - {name: CAUSELINE_OPTS, value: "-XX:MaxRAM=$(MEMORY_LIMIT)"}
          # Ready only once it holds its partitions, so that a drain takes one monitor at a time.
          readinessProbe:
            exec:
              command:
                - sh
                - -c
                - >-
                  curl -sf --cacert /credentials/ca.pem --cert /credentials/cert.pem
                  --key /credentials/key.pem https://localhost:7403/api/v1/steady
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/causeline}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: causeline-monitor, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
