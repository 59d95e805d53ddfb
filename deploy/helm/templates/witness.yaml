{{- if .Values.witness.enabled }}
{{- $name := print .Release.Name "-witness" }}
{{- /* Releases of one name in two namespaces must not share a role. */}}
{{- $role := print .Release.Namespace ":" $name | quote }}
{{- $subjects := list (dict "kind" "ServiceAccount" "name" $name "namespace" .Release.Namespace) | toJson }}
{{- $namespaces := list }}
{{- range .Values.applications }}
{{- $namespaces = append $namespaces (.namespace | default $.Release.Namespace) | uniq }}
{{- end -}}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}}
{{- range $namespaces }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $role }}, namespace: {{ quote . }}}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $role }}, namespace: {{ quote . }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $role }}}
subjects: {{ $subjects }}
{{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $role }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $role }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects: {{ $subjects }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  # Either is enough, and one may be on the machine that is lost.
  replicas: 2
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      serviceAccountName: {{ $name }}
      securityContext: {fsGroup: 10001}
      imagePullSecrets: {{ include "causeline.pullSecrets" . }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: {{ $name }}}
      containers:
        - name: witness
          image: {{ include "causeline.image" . }}
          args:
            - witness
            - --kubernetes=https://kubernetes.default.svc
            - --account=/var/run/secrets/kubernetes.io/serviceaccount
            - --namespace={{ join "," $namespaces }}
            - --wait-seconds={{ int .Values.witness.waitSeconds }}
            - --join-seconds={{ int .Values.witness.joinSeconds }}
            - --watched-by={{ include "causeline.fullName" . }}
            - --credentials=/credentials
          securityContext: {{ include "causeline.restricted" . }}
          envFrom:
            - configMapRef: {name: {{ quote .Release.Name }}}
          env:
            - {name: CAUSELINE_OPTS, value: -Xmx512m}
          resources:
            requests: {cpu: 100m, memory: 768Mi}
            limits: {memory: 768Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ .Values.secrets.witness | quote }}, defaultMode: 0440}
{{- end }}
