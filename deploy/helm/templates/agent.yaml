apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-agent}
data:
  {{- $names := list }}
  {{- range .Values.applications }}
  {{- if has .name $names }}{{ fail (print "two applications are named " .name) }}{{ end }}
  {{- $names = append $names .name }}
  {{ quote .name }}: |
    {{- include "causeline.agentPatch" (dict "chart" $ "application" .) | nindent 4 }}
  {{- end }}
