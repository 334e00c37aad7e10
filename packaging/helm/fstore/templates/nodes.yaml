{{- if or (lt (int .Values.primary.replicas) 1) (and .Values.logNode.enabled (lt (int .Values.logNode.replicas) 3)) }}
{{- fail "primary.replicas must be at least 1, and logNode.replicas at least 3" }}
{{- end }}
{{- range $command, $settings := dict "primary" .Values.primary "follower" .Values.follower "log-node" .Values.logNode }}
{{- $set := dict "root" $ "command" $command "settings" $settings }}
{{- if eq $command "log-node" }}
{{- $_ := merge $set (dict "readinessPath" "/readyz" "arguments" (list "--data-dir=/var/lib/fstore/log")) }}
{{- else }}
{{- /* Routers probe the nodes themselves, so readiness only paces a rollout, which must wait for warm caches. */}}
{{- $address := include "fstore.address" (dict "root" $ "command" $command "pod" "$(POD_NAME)") }}
{{- $arguments := list (printf "--advertise=%s" $address) "--cache-dir=/var/lib/fstore/cache" }}
{{- $_ := merge $set (dict "readinessPath" "/readyz?warm=1" "arguments" $arguments) }}
{{- end }}
{{- if or (ne $command "log-node") $settings.enabled }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "fstore.name" $set }}
  labels: {{- include "fstore.labels" $set | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "fstore.labels" $set | nindent 4 }}
  ports:
    - {name: redis, port: 7400}
    - {name: metrics, port: 9400}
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
kind: StatefulSet
metadata:
  name: {{ include "fstore.name" $set }}
spec:
  replicas: {{ $settings.replicas }}
  serviceName: {{ include "fstore.name" $set }}
  podManagementPolicy: Parallel
  minReadySeconds: 10  # In which the primary admits a restarted log node again.
  selector:
    matchLabels: {{- include "fstore.labels" $set | nindent 6 }}
  template:
    metadata:
      labels: {{- include "fstore.labels" $set | nindent 8 }}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $settings.topologyKey | default "kubernetes.io/hostname" }}
              labelSelector:
                matchLabels: {{- include "fstore.labels" $set | nindent 18 }}
      {{- include "fstore.pod" $set | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $settings.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $settings.storage }}}}
{{- end }}
{{- end }}
