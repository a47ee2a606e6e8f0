{{- define "volary.trainerConfig" -}}
{{- $urls := dict -}}
{{- range $name, $_ := .root.Values.trainers -}}
{{- $_ := set $urls $name (printf "https://%s:7450" (include "volary.name" (dict "root" $.root "name" $name))) -}}
{{- end -}}
{{- if not .root.Values.replicaUrls }}{{ fail "`replicaUrls` is required for trainers" }}{{ end -}}
replica_urls = {{ toJson .root.Values.replicaUrls }}
state_directory = "/var/lib/volary/state"
relay.url = {{ get $urls .name | toJson }}
relay.peer_urls = {{ values $urls | sortAlpha | toJson }}
{{- if not (regexMatch `(?m)^\s*relay\.listen_host\s*=` .node.config) }}
relay.listen_host = "0.0.0.0"
{{- end }}
{{ include "volary.credentials" . }}
{{ .node.config }}
{{- end -}}

{{- range $name, $overrides := .Values.trainers }}
{{- if eq $name "store" }}{{ fail "a trainer cannot be named `store`" }}{{ end }}
{{- $node := mergeOverwrite (deepCopy $.Values.trainerDefaults) ($overrides | default dict) }}
{{- $context := dict "root" $ "name" $name "node" $node }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "volary.metadata" $context | nindent 2 }}
data:
  config.toml: {{ include "volary.trainerConfig" $context | toJson }}
---
apiVersion: v1
kind: Service
metadata: {{- include "volary.metadata" $context | nindent 2 }}
spec:
  selector: {{- include "volary.labels" $context | nindent 4 }}
  ports:
    - {name: relay, port: 7450, targetPort: relay}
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
        checksum/config: {{ include "volary.trainerConfig" $context | sha256sum | quote }}
    spec:
      {{- include "volary.pod" $context | nindent 6 }}
      containers:
        - {{- include "volary.container" $context | nindent 10 }}
          args: ["train", "/etc/volary/{{ $name }}.toml"]
          # The relay listens once the records are read. There is no liveness probe: a trainer exits on an error
          # that a restart can cure, and waits through an outage of the store or of its data.
          readinessProbe:
            tcpSocket: {port: relay}
            periodSeconds: 5
          ports:
            - {name: relay, containerPort: 7450}
          volumeMounts:
            - {name: state, mountPath: /var/lib/volary}
            - {name: records, mountPath: /data, readOnly: true}
            {{- include "volary.mounts" $context | nindent 12 }}
      volumes:
        - name: records
          persistentVolumeClaim:
            claimName: {{ required (printf "`dataClaimName` of %s is required" $name) $node.dataClaimName | quote }}
            # Also keeps fsGroup from changing the files' owner.
            readOnly: true
        {{- include "volary.volumes" $context | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec: {{- include "volary.claim" (dict "node" $node "size" $node.stateSize) | nindent 8 }}
{{- end }}
