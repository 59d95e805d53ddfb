apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-agent}
data:
  {{- $names := list }}
  {{- range .Values.applications }}
  {{- if has .name $names }}{{ fail (print "two applications are named " .name) }}{{ end }}
  {{- if not .variable }}{{ fail (print "give the application " .name " a variable: whichever of _JAVA_OPTIONS, JDK_JAVA_OPTIONS and JAVA_TOOL_OPTIONS neither its workload nor its image sets, since the patch replaces it") }}{{ end }}
  {{- $names = append $names .name }}
  {{ quote .name }}: |
    {{- include "causeline.agentPatch" (dict "chart" $ "application" .) | nindent 4 }}
  {{- end }}
