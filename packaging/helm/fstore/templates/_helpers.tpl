{{/* Each takes a dictionary with the chart's context as `root`, and a subcommand as `command`. */}}

{{- define "fstore.name" -}}
{{ .root.Release.Name }}-{{ .command }}
{{- end }}

{{- define "fstore.labels" -}}
app.kubernetes.io/name: fstore
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .command }}
{{- end }}

{{/* The address of the pod named `pod`. */}}
{{- define "fstore.address" -}}
{{ .pod }}.{{ include "fstore.name" . }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}:7400
{{- end }}

{{/* The addresses of the first `count` pods, separated by commas. */}}
{{- define "fstore.addresses" -}}
{{- range $index := until (int .count) }}
{{- if $index }},{{ end }}
{{- include "fstore.address" (merge (dict "pod" (printf "%s-%d" (include "fstore.name" $) $index)) $) }}
{{- end }}
{{- end }}

{{/* The common part of a pod's spec. It ends inside the container, which gets the list `arguments`. */}}
{{- define "fstore.pod" -}}
{{- $values := .root.Values }}
{{- if not (or $values.authSecret $values.allowAnonymous) }}{{ fail "set authSecret, or allowAnonymous=true" }}{{ end }}
{{- $isServer := ne .command "log" }}
{{- $usesStore := has .command (list "primary" "follower" "log") -}}
{{/* Service links would define variables with the prefix FSTORE_, which are options. */ -}}
enableServiceLinks: false
terminationGracePeriodSeconds: 60
{{- if and $usesStore $values.serviceAccountName }}
serviceAccountName: {{ $values.serviceAccountName | quote }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
{{- with $values.authSecret }}
  - {name: auth, secret: {secretName: {{ quote . }}, defaultMode: 288}}
{{- end }}
{{- with $values.tlsSecret }}
  - {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 288}}
{{- end }}
containers:
  - name: fstore
    image: {{ required "set image" $values.image | quote }}
    securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
    args:
      - {{ .command }}
      - --log-format=json
{{- range .arguments }}
      - {{ quote . }}
{{- end }}
{{- if $usesStore }}
      - {{ printf "--store=%s" (required "set store" $values.store) | quote }}
{{- end }}
{{- if $isServer }}
      - --listen=0.0.0.0:7400
      - --metrics-listen=0.0.0.0:9400
{{- if not $values.authSecret }}
      - --allow-anonymous
{{- else if ne .command "router" }}
      - --users-file=/etc/fstore/auth/users
{{- end }}
{{- if $values.tlsSecret }}
      - --tls-cert=/etc/fstore/tls/tls.crt
      - --tls-key=/etc/fstore/tls/tls.key
{{- end }}
{{- end }}
{{- if ne .command "log-node" }}
{{- if $values.authSecret }}
      - {{ printf "--user=%s" $values.user | quote }}
      - --password-file=/etc/fstore/auth/password
{{- end }}
{{- if $values.tlsSecret }}
      - --tls-ca=/etc/fstore/tls/ca.crt
{{- end }}
{{- end }}
{{- range $name, $value := .settings.options }}
      - {{ printf "--%s=%s" $name (toJson $value | trimAll "\"") | quote }}
{{- end }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
{{- if and $usesStore $values.storeSecret }}
    envFrom:
      - secretRef: {name: {{ quote $values.storeSecret }}}
{{- end }}
    volumeMounts:
{{- if $values.authSecret }}
      - {name: auth, mountPath: /etc/fstore/auth, readOnly: true}
{{- end }}
{{- if $values.tlsSecret }}
      - {name: tls, mountPath: /etc/fstore/tls, readOnly: true}
{{- end }}
{{- if .settings.storage }}
      - {name: data, mountPath: /var/lib/fstore}
{{- end }}
{{- if $isServer }}
    resources: {{ toJson .settings.resources }}
    ports:
      - {name: redis, containerPort: 7400}
      - {name: metrics, containerPort: 9400}
    livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 5, failureThreshold: 6}
    readinessProbe: {httpGet: {path: {{ quote .readinessPath }}, port: metrics}, periodSeconds: 2}
{{- end }}
{{- end }}
