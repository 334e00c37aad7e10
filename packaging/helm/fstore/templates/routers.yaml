{{- /* A router learns the followers from these, so scaling the followers restarts no router. */}}
{{- $nodes := include "fstore.addresses" (dict "root" $ "command" "primary" "count" .Values.primary.replicas) }}
{{- if .Values.follower.replicas }}
{{- $nodes = printf "%s,%s" $nodes (include "fstore.addresses" (dict "root" $ "command" "follower" "count" 1)) }}
{{- end }}
{{- $set := dict "root" $ "command" "router" "settings" .Values.router "readinessPath" "/readyz" "arguments" (list (printf "--nodes=%s" $nodes)) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fstore.labels" $set | nindent 4 }}
spec:
  sessionAffinity: ClientIP  # The guarantee for connection pools holds per router.
  selector: {{- include "fstore.labels" $set | nindent 4 }}
  ports:
    - {name: redis, port: 6379, targetPort: redis}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "fstore.name" $set }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "fstore.labels" $set | nindent 6 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "fstore.name" $set }}
spec:
  replicas: {{ .Values.router.replicas }}
  selector:
    matchLabels: {{- include "fstore.labels" $set | nindent 6 }}
  template:
    metadata:
      labels: {{- include "fstore.labels" $set | nindent 8 }}
    spec:
      {{- include "fstore.pod" $set | nindent 6 }}
