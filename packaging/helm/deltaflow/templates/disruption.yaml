{{- /* A pod is ready only once its node has caught up, so an eviction waits until the cluster can lose another node. */}}
{{- $scopes := ternary (include "deltaflow.roles" . | splitList " ") (list "") (eq .Values.disruptionBudget "role") }}
{{- range $role := $scopes }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "deltaflow.name" $ }}{{ with $role }}-{{ . }}{{ end }}
  labels: {{- include "deltaflow.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "deltaflow.selector" $ | nindent 6 }}
      {{- with $role }}
      app.kubernetes.io/component: {{ . }}
      {{- end }}
{{- end }}
