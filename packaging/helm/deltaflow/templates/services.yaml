# Clients connect here, and reach a gateway that can take input and answer.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "deltaflow.name" . }}
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "deltaflow.selector" . | nindent 4 }}
    app.kubernetes.io/component: gateway
  ports:
    - { name: http, port: {{ .Values.service.httpPort }}, targetPort: http }
    - { name: postgres, port: {{ .Values.service.postgresPort }}, targetPort: postgres }
---
# This gives each pod a name. A node must be reachable before it is ready, because it catches up from the others.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "deltaflow.name" . }}-nodes
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "deltaflow.selector" . | nindent 4 }}
{{- if .Values.networkPolicy }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "deltaflow.name" . }}
  labels: {{- include "deltaflow.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "deltaflow.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7070 }, { port: 7071 }]
    - from:
        - podSelector:
            matchLabels: {{- include "deltaflow.selector" . | nindent 14 }}
{{- end }}
