{{- $nodes := include "fstore.addresses" (dict "root" $ "command" "log-node" "count" .Values.logNode.replicas) }}
{{- $choice := ternary (printf "--nodes=%s" $nodes) "--store-only" .Values.logNode.enabled }}
{{- $set := dict "root" $ "command" "log" "settings" dict "arguments" (list $choice) }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "fstore.name" $set }}
  annotations:
    # Writes must leave the log nodes before those are deleted.
    helm.sh/hook: {{ ternary "post-install,post-upgrade" "pre-upgrade" .Values.logNode.enabled }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 10
  template:
    spec:
      restartPolicy: OnFailure
      {{- include "fstore.pod" $set | nindent 6 }}
