{{/* The argument of each helper is a dict: root (the chart's context), name (the node's) and node (its values). */}}

{{- define "volary.name" -}}
{{- $name := printf "%s-%s" .root.Release.Name .name -}}
{{- if not (regexMatch "^[a-z]([a-z0-9-]{0,50}[a-z0-9])?$" $name) -}}
{{- fail (printf "%q must be at most 52 lower-case letters, digits and '-', and start with a letter" $name) -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{- define "volary.labels" -}}
app.kubernetes.io/name: volary
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .name | quote }}
{{- end -}}

{{- define "volary.metadata" -}}
name: {{ include "volary.name" . }}
labels: {{- include "volary.labels" . | nindent 2 }}
{{- end -}}

{{- define "volary.statefulSet" -}}
serviceName: {{ include "volary.name" . }}
# A member's key must never run twice.
replicas: 1
# With OrderedReady, a pod that is not ready is never replaced, and so could not be reconfigured.
podManagementPolicy: Parallel
selector:
  matchLabels: {{- include "volary.labels" . | nindent 4 }}
{{- end -}}

{{- define "volary.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson .node.nodeSelector }}
tolerations: {{ toJson .node.tolerations }}
terminationGracePeriodSeconds: 60
securityContext:
  runAsNonRoot: true
  runAsUser: {{ int .root.Values.userId }}
  runAsGroup: {{ int .root.Values.userId }}
  fsGroup: {{ int .root.Values.userId }}
  # On a file system without creation times, a recursive chown at each start would look like a restore from files.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end -}}

{{- define "volary.container" -}}
name: volary
image: {{ required "`image` is required" .root.Values.image | quote }}
env: {{ toJson .node.env }}
resources: {{ toJson .node.resources }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* Single files, so that the directory beside the key can be a writable volume. */}}
{{- define "volary.mounts" -}}
- {name: tmp, mountPath: /tmp}
- {name: config, mountPath: /etc/volary/{{ .name }}.toml, subPath: config.toml, readOnly: true}
{{- range list "authority.crt" (print .name ".crt") (print .name ".key") (.node.rosterFile | default (print .name ".roster")) }}
- {name: credentials, mountPath: /etc/volary/{{ . }}, subPath: {{ . }}, readOnly: true}
{{- end }}
{{- end -}}

{{- define "volary.volumes" -}}
- name: tmp
  emptyDir: {}
- name: config
  configMap: {name: {{ include "volary.name" . }}}
- name: credentials
  secret:
    secretName: {{ required (printf "`secretName` of %s is required" .name) .node.secretName | quote }}
    defaultMode: 288  # 0440
    # A missing key then fails the mount with its name.
    items:
      {{- range list "authority.crt" (print .name ".crt") (print .name ".key") (.node.rosterFile | default (print .name ".roster")) }}
      - {key: {{ . }}, path: {{ . }}}
      {{- end }}
{{- end -}}

{{/* Dotted keys, so that `config` can follow with both keys and tables. */}}
{{- define "volary.credentials" -}}
{{- with regexFind `(?m)^\s*\[\s*(credentials|etcd|relay)\s*\]` .node.config }}{{ fail (printf "`config` of %s cannot open the table %s: write dotted keys, such as relay.listen_host" $.name (trim .)) }}{{ end -}}
credentials.authority_certificate = "authority.crt"
credentials.certificate = "{{ .name }}.crt"
credentials.private_key = "{{ .name }}.key"
{{- end -}}

{{- define "volary.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .node.storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
resources: {requests: {storage: {{ quote .size }}}}
{{- end -}}
