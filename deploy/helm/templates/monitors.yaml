{{- $name := quote .Release.Name }}
{{- $present := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- /* Helm cannot take away the settings that Kubernetes has added for a rolling update. */}}
{{- if eq (dig "spec" "updateStrategy" "type" "" $present) "RollingUpdate" }}
{{- fail (printf "first run: kubectl -n %s patch statefulset %s -p '%s'" .Release.Namespace .Release.Name `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`) }}
{{- end }}
{{- $monitors := .Values.monitors -}}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  CAUSELINE_CLUSTER: {{ include "causeline.cluster" . | quote }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  clusterIP: None
  # Monitors must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports:
    - {name: agents, port: 7400}
    - {name: peers, port: 7401}
    - {name: ledger, port: 7402}
    - {name: https, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ $name }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ $monitors.count }}
  podManagementPolicy: Parallel
  # A rolling update would stop a monitor while others are down, since no disruption budget binds it.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      securityContext: {fsGroup: 10001}
      imagePullSecrets: {{ include "causeline.pullSecrets" . }}
      priorityClassName: {{ quote $monitors.priorityClassName }}
      nodeSelector: {{ toJson $monitors.nodeSelector }}
      tolerations: {{ toJson $monitors.tolerations }}
      automountServiceAccountToken: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ $name }}}
      {{- if $monitors.spreadOverZones }}
      # No zone gets three of the five monitors that vote. Fewer zones than minDomains count as if one
      # were empty, which makes maxSkew the most for each.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 2
          minDomains: 5
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: {{ $name }}}
            matchExpressions:
              - {key: apps.kubernetes.io/pod-index, operator: In, values: ["0", "1", "2", "3", "4"]}
      {{- end }}
      containers:
        - name: monitor
          image: {{ include "causeline.image" . }}
          args:
            - monitor
            - --dir=/var/lib/causeline
            - --address=$(POD){{ include "causeline.addressEnd" . }}
            - --bind=0.0.0.0
            - --credentials=/credentials
            {{- range $monitors.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: https, containerPort: 7403}
          securityContext: {{ include "causeline.restricted" . }}
          envFrom:
            - configMapRef: {name: {{ $name }}}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Some JDKs do not see the container's limit, and would size the heap by the node.
            - name: MEMORY_LIMIT
              valueFrom:
                resourceFieldRef: {resource: limits.memory}
            - name: CAUSELINE_OPTS
              value: {{ print "-XX:MaxRAM=$(MEMORY_LIMIT) " $monitors.javaOptions | trim | quote }}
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
            requests: {cpu: {{ quote $monitors.cpu }}, memory: {{ quote $monitors.memory }}}
            limits: {memory: {{ quote $monitors.memory }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/causeline}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote .Values.secrets.monitor }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $monitors.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $monitors.storage }}}
