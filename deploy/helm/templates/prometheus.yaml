{{- if .Values.prometheus.podMonitor }}
{{- $reader := quote .Values.secrets.reader }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson .Values.prometheus.labels }}
spec:
  selector:
    matchLabels: {app: {{ quote .Release.Name }}}
  podMetricsEndpoints:
    - port: https
      scheme: https
      interval: 5s
      tlsConfig:
        ca: {secret: {name: {{ $reader }}, key: ca.pem}}
        cert: {secret: {name: {{ $reader }}, key: cert.pem}}
        keySecret: {name: {{ $reader }}, key: key.pem}
        serverName: causeline-monitor
      # A pod's address changes when it is made anew, and its name does not.
      relabelings:
        - {sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance}
{{- end }}
{{- with .Values.prometheus.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote $.Release.Name }}
  labels: {{ toJson $.Values.prometheus.labels }}
spec:
  {{- nindent 2 . }}
{{- end }}
