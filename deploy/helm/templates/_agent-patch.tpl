{{/* Attaches the agent to a workload, with no new image. It takes `chart` and one `application`. */}}
{{- define "causeline.agentPatch" -}}
{{- $container := .application.container | default .application.name }}
{{- $hostSpool := .chart.Values.hostSpool }}
{{- $options := list
  (print "monitors=" (include "causeline.cluster" .chart | replace "," "+"))
  "name=$(CAUSELINE_POD)"
  "credentials=/causeline-credentials"
  (print "spool=" (ternary "/causeline/spool" "/causeline-spool" (empty $hostSpool)))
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
          # With no user of its own, it would be refused in a pod that runs as root.
          securityContext: {{ include "causeline.restricted" . | fromYaml | merge (dict "runAsUser" 10001) | toJson }}
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
      containers:
        - name: {{ quote $container }}
          env:
            - name: CAUSELINE_POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: CAUSELINE_POD_UID
              valueFrom:
                fieldRef: {fieldPath: metadata.uid}
            # By this the witness knows that an agent should join from here.
            - {name: CAUSELINE_WATCHED_BY, value: {{ include "causeline.fullName" .chart | quote }}}
            - name: {{ .application.variable | quote }}
              value: {{ print "-javaagent:/causeline/causeline-agent.jar=" (join "," $options) | quote }}
          volumeMounts:
            - {name: causeline, mountPath: /causeline}
            - {name: causeline-credentials, mountPath: /causeline-credentials, readOnly: true}
            {{- if $hostSpool }}
            - {name: causeline-spool, mountPath: /causeline-spool}
            {{- end }}
      volumes:
        {{- if $hostSpool }}
        - {name: causeline-spool, hostPath: {path: {{ quote $hostSpool }}, type: DirectoryOrCreate}}
        {{- end }}
        - {name: causeline, emptyDir: {}}
        - name: causeline-credentials
          # Without the secret the application runs unwatched, and the agent says so and waits for it.
          secret: {secretName: {{ quote .chart.Values.secrets.agent }}, optional: true}
{{- end }}

{{/*
A patch replaces a variable or a list of capabilities whole. So these give templates for
`kubectl get`, which reads the workload first. Each takes one application.
*/}}
{{- define "causeline.refuseOwnVariable" -}}
{{- $variable := .variable -}}
{{- $ours := "-javaagent:/causeline/causeline-agent.jar=" -}}
{{ printf `{{range .spec.template.spec.containers}}{{if eq .name %q}}{{range .env}}{{if and (eq .name %q) (ne (printf "%%.%dv" .value) %q)}}The container sets %s itself. Name another variable in the values.{{end}}{{end}}{{end}}{{end}}` (.container | default .name) $variable (len $ours) $ours $variable }}
{{- end }}

{{/* For what the next one lists. */}}
{{- define "causeline.refuseVariableFrom" -}}
{{ printf `{{define "one"}}{{range $key, $_ := .data}}{{if eq $key %[1]q}}An envFrom sets %[1]s. Name another variable in the values.{{end}}{{end}}{{end}}{{template "one" .}}{{range .items}}{{template "one" .}}{{end}}` .variable }}
{{- end }}

{{- define "causeline.listEnvFrom" -}}
{{ printf `{{range .spec.template.spec.containers}}{{if eq .name %q}}{{range .envFrom}}{{if not .prefix}}{{with .configMapRef}}configmap/{{.name}} {{end}}{{with .secretRef}}secret/{{.name}} {{end}}{{end}}{{end}}{{end}}{{end}}` (.container | default .name) }}
{{- end }}

{{- define "causeline.addSysNice" -}}
{{ printf `{"spec":{"template":{"spec":{"containers":[{"name":%[1]q,"securityContext":{"capabilities":{"add":[{{range .spec.template.spec.containers}}{{if eq .name %[1]q}}{{range .securityContext.capabilities.add}}{{if ne . "SYS_NICE"}}{{printf "%%q," .}}{{end}}{{end}}{{end}}{{end}}"SYS_NICE"]}}}]}}}}` (.container | default .name) }}
{{- end }}
