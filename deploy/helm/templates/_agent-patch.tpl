{{/* Attaches the agent to a workload, with no new image. It takes `chart` and one `application`. */}}
{{- define "causeline.agentPatch" -}}
{{- $container := .application.container | default .application.name }}
{{- $options := list
  (print "monitors=" (include "causeline.cluster" .chart | replace "," "+"))
  "name=$(CAUSELINE_POD)"
  "credentials=/causeline-credentials"
  "spool=/causeline/spool"
  (print "container=$(CAUSELINE_POD_UID)/" $container) }}
{{- range $name, $value := .application.options }}
{{- $options = append $options (printf "%s=%v" $name $value) }}
{{- end -}}
spec:
  template:
    spec:
      {{- if .chart.Values.image.pullSecrets }}
      imagePullSecrets: {{ include "causeline.pullSecrets" .chart }}
      {{- end }}
      initContainers:
        - name: causeline-agent
          image: {{ include "causeline.image" .chart }}
          command: [cp, /opt/causeline/causeline-agent.jar, /causeline/]
          # Without equal requests and limits here, a Guaranteed pod would become Burstable, and be killed sooner.
          resources:
            requests: {cpu: 100m, memory: 32Mi}
            limits: {cpu: 100m, memory: 32Mi}
          securityContext: {{ include "causeline.restricted" . }}
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
      containers:
        - name: {{ quote $container }}
          {{- if .application.sysNice }}
          securityContext:
            capabilities: {add: [SYS_NICE]}
          {{- end }}
          env:
            - name: CAUSELINE_POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: CAUSELINE_POD_UID
              valueFrom:
                fieldRef: {fieldPath: metadata.uid}
            - name: {{ .application.variable | default "JAVA_TOOL_OPTIONS" | quote }}
              value: {{ print "-javaagent:/causeline/causeline-agent.jar=" (join "," $options) | quote }}
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
            - {name: causeline-credentials, mountPath: /causeline-credentials, readOnly: true}
      volumes:
        - {name: causeline, emptyDir: {}}
        - name: causeline-credentials
          # Without the secret the application runs unwatched, and the agent says so and waits for it.
          secret: {secretName: {{ quote .chart.Values.secrets.agent }}, optional: true}
{{- end }}
