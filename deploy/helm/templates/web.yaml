{{- with .Values.web }}
{{- if .publicUrl }}
{{- $name := print $.Release.Name "-web" }}
{{- $changes := or .oidc.admins .oidc.sets }}
{{- $settings := include "causeline.oidc" .oidc -}}
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}}
data:
  oidc.conf: {{ quote $settings }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  selector: {app: {{ $name }}}
  ports: [{name: http, port: 80, targetPort: 7399}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  # It keeps who is signed in. After a restart, browsers pass by the provider again.
  replicas: 1
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
      annotations: {settings: {{ sha256sum $settings | quote }}}
    spec:
      automountServiceAccountToken: false
      securityContext: {fsGroup: 10001}
      imagePullSecrets: {{ include "causeline.pullSecrets" $ }}
      containers:
        - name: web
          image: {{ include "causeline.image" $ }}
          args:
            - web
            - --bind=0.0.0.0
            - {{ print "--public-url=" .publicUrl | quote }}
            - --oidc=/oidc/oidc.conf
            - --credentials=/credentials
          securityContext: {{ include "causeline.restricted" $ }}
          envFrom:
            - configMapRef: {name: {{ quote $.Release.Name }}}
          env:
            - {name: CAUSELINE_OPTS, value: -Xmx512m}
          readinessProbe:
            httpGet: {path: /icon.svg, port: 7399}
          resources:
            requests: {cpu: 100m, memory: 768Mi}
            limits: {memory: 768Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: oidc, mountPath: /oidc, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: {{ ternary $.Values.secrets.admin $.Values.secrets.reader (not (empty $changes)) | quote }}
            defaultMode: 0440
        - name: oidc
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $name }}}
              - secret: {name: {{ quote $.Values.secrets.oidc }}}
{{- end }}
{{- end }}
