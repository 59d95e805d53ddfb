{{- /* It is no hook, since `helm install --wait` runs those only once the monitors are ready. */}}
{{- if and .Release.IsInstall .Values.monitors.init -}}
apiVersion: batch/v1
kind: Job
metadata: {name: {{ .Release.Name }}-init}
spec:
  template:
    metadata:
      labels: {app: {{ .Release.Name }}-init}
    spec:
      restartPolicy: OnFailure
      securityContext: {fsGroup: 10001}
      imagePullSecrets: {{ include "causeline.pullSecrets" . }}
      nodeSelector: {{ toJson .Values.monitors.nodeSelector }}
      tolerations: {{ toJson .Values.monitors.tolerations }}
      automountServiceAccountToken: false
      containers:
        - name: init
          image: {{ include "causeline.image" . }}
          args: [monitors, init, --credentials=/credentials]
          securityContext: {{ include "causeline.restricted" . }}
          envFrom:
            - configMapRef: {name: {{ quote .Release.Name }}}
          env:
            - {name: CAUSELINE_OPTS, value: -Xmx128m}
          resources:
            requests: {cpu: 100m, memory: 384Mi}
            limits: {memory: 384Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote .Values.secrets.monitor }}, defaultMode: 0440}
{{- end }}
