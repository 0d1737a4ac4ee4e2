{{/* The prefix of every object's name. It is short enough for the labels that a StatefulSet derives from its name. */}}
{{- define "deltaflow.name" -}}
{{- $name := ternary .Release.Name (printf "%s-deltaflow" .Release.Name) (contains "deltaflow" .Release.Name) -}}
{{- if gt (len $name) 42 }}{{ fail "choose a release name of at most 32 characters" }}{{ end -}}
{{- $name -}}
{{- end }}

{{- define "deltaflow.selector" -}}
app.kubernetes.io/name: deltaflow
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "deltaflow.labels" -}}
{{ include "deltaflow.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{/* The domain under which each pod has a name. */}}
{{- define "deltaflow.domain" -}}
{{ include "deltaflow.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The roles that the chart runs, separated by spaces. */}}
{{- define "deltaflow.roles" -}}
gateway {{ if not .Values.etcdUrls }}etcd {{ end }}sequencer {{ if not .Values.bucket.url }}store {{ end }}worker
{{- end }}

{{/*
The nodes of each zone, as JSON. Unless the zones list them, each role's nodes go to the zones in turn, and each shard's
workers alternate between two. A node's zone does not depend on how many there are, since its volume cannot move.
*/}}
{{- define "deltaflow.zones" -}}
{{- $nodes := dict }}
{{- $listed := list }}
{{- range .Values.zones }}
{{- $_ := set $nodes .name (.nodes | default list) }}
{{- $listed = concat $listed (.nodes | default list) }}
{{- end }}
{{- if $nodes }}
{{- if or (lt (len $nodes) 3) (ne (len $nodes) (len .Values.zones)) }}{{ fail "give three or more zones, with different names" }}{{ end }}
{{- range $role := include "deltaflow.roles" . | splitList " " }}
{{- $settings := index $.Values $role }}
{{- if not (or $settings.storage (eq $role "gateway")) }}{{ fail (printf "to stay in its zone, each %s needs storage" $role) }}{{ end }}
{{- $shards := int ($.Values.config.shards | default 1) }}
{{- range $number := until (int $settings.replicas) }}
{{- $node := printf "%s-%d" $role $number }}
{{- if not $listed }}
{{- $turn := ternary (add (mul 2 (mod $number $shards)) (mod (div $number $shards) 2)) $number (eq $role "worker") }}
{{- $zone := (index $.Values.zones (mod $turn (len $nodes))).name }}
{{- $_ := set $nodes $zone (append (get $nodes $zone) $node) }}
{{- else if not (has $node $listed) }}{{ fail (printf "%s is in none of the zones" $node) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- toJson $nodes }}
{{- end }}

{{/*
The cluster's configuration file.

A pod's IP address may pass to another pod while DNS still gives it for the old one. Each node therefore has ports of
its own, so that one store is never counted as two. Gateways are interchangeable, and share theirs.
*/}}
{{- define "deltaflow.config" -}}
{{- if not (or .Values.tls.enabled .Values.insecure) }}{{ fail "without TLS, set insecure=true" }}{{ end -}}
{{- if and (not .Values.insecure) (contains "http://" (join " " .Values.etcdUrls)) -}}
{{- fail "an etcd at http:// URLs needs insecure=true" -}}
{{- end -}}
{{- if and .Values.bucket.url (lt (int .Values.sequencer.replicas) 3) }}{{ fail "a bucket needs three sequencers" }}{{ end -}}
{{- if and .Values.bucket.url (not .Values.sequencer.storage) }}{{ fail "with a bucket, sequencers need storage" }}{{ end -}}
{{- if not (or .Values.bucket.url .Values.store.storage) }}{{ fail "stores need storage" }}{{ end -}}
{{- if not (or .Values.etcdUrls .Values.etcd.storage) }}{{ fail "etcd needs storage" }}{{ end -}}
{{- $firstPorts := dict "gateway" 7070 "etcd" 7100 "sequencer" 7200 "store" 7300 "worker" 8000 -}}
name = {{ .Values.clusterName | default (printf "%s-%s" .Release.Namespace .Release.Name) | toJson }}
{{- range $role := include "deltaflow.roles" . | splitList " " }}
{{ $role }}{{ if ne $role "etcd" }}s{{ end }} = [
{{- range $number := until (int (index $.Values $role).replicas) }}
{{- $port := add (get $firstPorts $role) (ternary 0 (mul 3 $number) (eq $role "gateway")) }}
  "{{ include "deltaflow.name" $ }}-{{ $role }}-{{ $number }}.{{ include "deltaflow.domain" $ }}:{{ $port }}",
{{- end }}
]
{{- end }}
{{- with .Values.etcdUrls }}
etcd-urls = {{ toJson . }}
{{- end }}
{{- with .Values.bucket.url }}
bucket = {{ toJson . }}
{{- end }}
{{- range $key, $value := .Values.config }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- with include "deltaflow.zones" . | fromJson }}

[zones]
{{- range $zone, $nodes := . }}
{{ toJson $zone }} = [
{{- range $nodes }}
  "{{ include "deltaflow.name" $ }}-{{ . }}.{{ include "deltaflow.domain" $ }}",
{{- end }}
]
{{- end }}
{{- end }}

[security]
insecure = {{ .Values.insecure }}
{{- if .Values.tls.enabled }}
tls = "/etc/deltaflow/tls"
{{- end }}
{{- end }}
