{{- define "causeline.image" -}}
{{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end }}

{{- define "causeline.pullSecrets" -}}
[{{ range .Values.image.pullSecrets }}{name: {{ quote . }}}, {{ end }}]
{{- end }}

{{/* What follows a pod's name in a monitor's address. */}}
{{- define "causeline.addressEnd" -}}
.{{ .Release.Name }}{{ if not .Values.monitors.shortNames }}.{{ .Release.Namespace }}.svc{{ end }}:7400
{{- end }}

{{- define "causeline.cluster" -}}
{{ range until (int .Values.monitors.count) }}{{ if . }},{{ end }}{{ $.Release.Name }}-{{ . }}{{ include "causeline.addressEnd" $ }}{{ end }}
{{- end }}

{{- define "causeline.restricted" -}}
{runAsNonRoot: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "causeline.fullName" }}{{ .Release.Namespace }}/{{ .Release.Name }}{{ end }}

{{- define "causeline.oidc" -}}
issuer = {{ required "web.publicUrl needs web.oidc.issuer" .issuer }}
client-id = {{ .clientId }}
client-secret-file = client-secret
scopes = {{ .scopes }}
name-claim = {{ .nameClaim }}
groups-claim = {{ .groupsClaim }}
readers = {{ join ", " .readers }}
admins = {{ join ", " .admins }}
{{- range $set, $groups := .sets }}
set.{{ $set }} = {{ join ", " $groups }}
{{- end }}
{{ end }}
