{{- /* Each Secret is created once. An upgrade reads it back, since nodes with a new one could not join the others. */}}
{{- $name := include "deltaflow.name" . }}
{{- if not .Values.token.existingSecret }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}-token
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
{{- with (lookup "v1" "Secret" .Release.Namespace (printf "%s-token" $name)).data }}
data: {{ toJson . }}
{{- else }}
data:
  token: {{ randAlphaNum 48 | b64enc }}
{{- end }}
{{- end }}

{{- if and .Values.tls.enabled (not .Values.tls.existingSecret) }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}-tls
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
{{- with (lookup "v1" "Secret" .Release.Namespace (printf "%s-tls" $name)).data }}
data: {{ toJson . }}
{{- else }}
{{- $domain := include "deltaflow.domain" . }}
{{- $service := printf "%s.%s" $name .Release.Namespace }}
{{- $names := list (printf "*.%s" $domain) "localhost" $name $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service .Values.clusterDomain) }}
{{- /* etcd checks a peer's IP address against its certificate's names, and a wildcard would need reverse DNS. */}}
{{- range until 3 }}{{ $names = append $names (printf "%s-etcd-%d.%s" $name . $domain) }}{{ end }}
{{- $authority := genCA "DeltaFlow cluster authority" 3650 }}
{{- $nodes := genSignedCert $name (append .Values.tls.extraAddresses "127.0.0.1") (concat $names .Values.tls.extraNames) 3650 $authority }}
data:
  ca.crt: {{ $authority.Cert | b64enc }}
  tls-combined.pem: {{ print $nodes.Cert $nodes.Key | b64enc }}
{{- end }}
{{- end }}
