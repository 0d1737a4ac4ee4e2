{{- /*
A StatefulSet cannot give its pods different zones, but a pod runs where its volume is. So each claim is created here,
with its zone's storage class and under the name that the StatefulSet looks for.
*/}}
{{- $nodes := include "deltaflow.zones" . | fromJson }}
{{- range $zone := .Values.zones }}
{{- range $node := ternary (get $nodes $zone.name) list (hasKey $zone "storageClass") }}
{{- $role := splitList "-" $node | first }}
{{- with (index $.Values $role).storage }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ include "deltaflow.name" $ }}-{{ $node }}
  labels:
    {{- include "deltaflow.selector" $ | nindent 4 }}
    app.kubernetes.io/component: {{ $role }}
  annotations: { helm.sh/resource-policy: keep }
spec:
  accessModes: [ReadWriteOnce]
  storageClassName: {{ toJson $zone.storageClass }}
  resources: { requests: { storage: {{ . }} } }
{{- end }}
{{- end }}
{{- end }}
