{{- if .Values.hostSpool }}
{{- $name := print .Release.Name "-spool" -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: {{ $name }}}
spec:
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      imagePullSecrets: {{ include "causeline.pullSecrets" . }}
      automountServiceAccountToken: false
      # An application's pod may be on any machine.
      tolerations: [{operator: Exists}]
      containers:
        - name: spool
          image: {{ include "causeline.image" . }}
          # Agents of any user write there, and each file is private to its own.
          command:
            - sh
            - -c
            - chmod 1777 /causeline-spool && exec /opt/causeline/causeline spool /causeline-spool --credentials=/credentials
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [DAC_OVERRIDE, FOWNER]}
            seccompProfile: {type: RuntimeDefault}
          envFrom:
            - configMapRef: {name: {{ quote .Release.Name }}}
          env:
            - {name: CAUSELINE_OPTS, value: -Xmx256m}
          resources:
            requests: {cpu: 10m, memory: 128Mi}
            limits: {memory: 768Mi}
          volumeMounts:
            - {name: spool, mountPath: /causeline-spool}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: spool, hostPath: {path: {{ quote .Values.hostSpool }}, type: DirectoryOrCreate}}
        - name: credentials
          secret: {secretName: {{ quote .Values.secrets.agent }}}
{{- end }}
