{{- define "volary.replicaConfig" -}}
data_directory = "/var/lib/volary/store"
genesis_directory = "genesis"
{{- if not (regexMatch `(?m)^\s*etcd\.listen_peer_url\s*=` .node.config) }}
etcd.listen_peer_url = "https://0.0.0.0:2380"
{{- end }}
{{ include "volary.credentials" . }}
{{ .node.config }}
{{- end -}}

{{- if .Values.replica.enabled }}
{{- $node := .Values.replica }}
{{- $context := dict "root" . "name" "store" "node" $node }}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "volary.metadata" $context | nindent 2 }}
data:
  config.toml: {{ include "volary.replicaConfig" $context | toJson }}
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
  # A replica becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "volary.labels" $context | nindent 4 }}
  ports:
    - {name: api, port: {{ int $node.service.port }}, targetPort: api}
    - {name: peer, port: {{ int $node.service.peerPort }}, targetPort: peer}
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
        checksum/config: {{ include "volary.replicaConfig" $context | sha256sum | quote }}
    spec:
      {{- include "volary.pod" $context | nindent 6 }}
      containers:
        - {{- include "volary.container" $context | nindent 10 }}
          {{- /* No manifest runs `store init`: whatever runs at a start also runs after the loss of a disk. */}}
          {{- if $node.maintenance }}
          command: ["tini", "--", "sleep", "infinity"]
          {{- else }}
          args: ["store", "run", "/etc/volary/store.toml"]
          # Without --ready, the probe passes while the replica waits for its peers, which has no time limit.
          startupProbe:
            exec:
              command: ["volary", "store", "probe", "/etc/volary/store.toml"]
            periodSeconds: 10
            timeoutSeconds: 30
            failureThreshold: 180
          livenessProbe:
            exec:
              command: ["volary", "store", "probe", "/etc/volary/store.toml"]
            periodSeconds: 60
            timeoutSeconds: 30
            failureThreshold: 5
          readinessProbe:
            exec:
              command: ["volary", "store", "probe", "/etc/volary/store.toml", "--ready"]
            periodSeconds: 20
            timeoutSeconds: 30
            failureThreshold: 2
          {{- end }}
          ports:
            - {name: api, containerPort: 7443}
            - {name: peer, containerPort: 2380}
          volumeMounts:
            - {name: data, mountPath: /var/lib/volary}
            - {name: genesis, mountPath: /etc/volary}
            {{- include "volary.mounts" $context | nindent 12 }}
      volumes: {{- include "volary.volumes" $context | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "volary.claim" (dict "node" $node "size" $node.dataSize) | nindent 8 }}
    # The founding record is on this volume, so it outlives the other, and is lost only together with the genesis.
    - metadata: {name: genesis}
      spec: {{- include "volary.claim" (dict "node" $node "size" $node.genesisSize) | nindent 8 }}
{{- end }}
