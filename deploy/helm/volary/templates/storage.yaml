{{- define "volary.storageConfig" -}}
{{- if not .root.Values.replicaUrls }}{{ fail "`replicaUrls` is required for a storage node" }}{{ end -}}
replica_urls = {{ toJson .root.Values.replicaUrls }}
slice_directory = "/var/lib/volary/slices"
{{ include "volary.credentials" . }}
{{ .node.config }}
{{- end -}}

{{- if .Values.storage.enabled }}
{{- if hasKey .Values.trainers "storage" }}{{ fail "a trainer cannot be named `storage` beside a storage node" }}{{ end }}
{{- $node := .Values.storage }}
{{- $context := dict "root" . "name" "storage" "node" $node }}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "volary.metadata" $context | nindent 2 }}
data:
  config.toml: {{ include "volary.storageConfig" $context | toJson }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "volary.metadata" $context | nindent 2 }}
  annotations: {{ toJson $node.service.annotations }}
spec:
  type: {{ $node.service.type }}
  {{- with $node.service.loadBalancerSourceRanges }}
  loadBalancerSourceRanges: {{ toJson . }}
  {{- end }}
  selector: {{- include "volary.labels" $context | nindent 4 }}
  ports:
    - {name: api, port: {{ int $node.service.port }}, targetPort: api}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "volary.metadata" $context | nindent 2 }}
spec:
  {{- include "volary.statefulSet" $context | nindent 2 }}
  template:
    metadata:
      labels: {{- include "volary.labels" $context | nindent 8 }}
      annotations:
        checksum/config: {{ include "volary.storageConfig" $context | sha256sum | quote }}
    spec:
      {{- include "volary.pod" $context | nindent 6 }}
      containers:
        - {{- include "volary.container" $context | nindent 10 }}
          args: ["storage", "run", "/etc/volary/storage.toml"]
          # The node listens once it has reached the store, which has no time limit, so there is no liveness probe.
          readinessProbe:
            tcpSocket: {port: api}
            periodSeconds: 5
          ports:
            - {name: api, containerPort: 7444}
          volumeMounts:
            - {name: slices, mountPath: /var/lib/volary}
            {{- include "volary.mounts" $context | nindent 12 }}
      volumes: {{- include "volary.volumes" $context | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: slices}
      spec: {{- include "volary.claim" (dict "node" $node "size" $node.dataSize) | nindent 8 }}
{{- end }}
