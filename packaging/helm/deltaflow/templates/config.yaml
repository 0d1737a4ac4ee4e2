# Running nodes follow changes to this file, so a change does not restart them.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "deltaflow.name" . }}
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
data:
  cluster.toml: | {{- include "deltaflow.config" . | nindent 4 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "deltaflow.name" . }}
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
automountServiceAccountToken: false
