# Ends the nodes of dead containers and machines with no operator: see docs/deployment.md.
# Apply it beside monitors.yaml, with your namespace in place of "default" below, after:
#   kubectl create secret generic causeline-admin --from-file=credentials/admin
apiVersion: v1
kind: ServiceAccount
metadata: {name: causeline-witness}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: causeline-witness}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: causeline-witness}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: causeline-witness}
subjects:
  - {kind: ServiceAccount, name: causeline-witness}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: causeline-witness}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: causeline-witness}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: causeline-witness}
subjects:
  - {kind: ServiceAccount, name: causeline-witness, namespace: default}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: causeline-witness}
spec:
  # Either is enough, and one may be on the machine that is lost.
  replicas: 2
  selector:
    matchLabels: {app: causeline-witness}
  template:
    metadata:
      labels: {app: causeline-witness}
    spec:
      serviceAccountName: causeline-witness
      securityContext: {fsGroup: 10001}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: causeline-witness}
      containers:
        - name: witness
          image: causeline:0.6.0
          args:
            - witness
            - --kubernetes=https://kubernetes.default.svc
            - --account=/var/run/secrets/kubernetes.io/serviceaccount
            - --namespace=$(NAMESPACE)
            - --credentials=/credentials
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          envFrom:
            - configMapRef: {name: causeline}
          env:
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - {name: CAUSELINE_OPTS, value: -Xmx512m}
          resources:
            requests: {cpu: 100m, memory: 768Mi}
            limits: {memory: 768Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: causeline-admin, defaultMode: 0440}
