{{- /* Each role is a StatefulSet, and a pod's ordinal is its node's number. */}}
{{- $name := include "deltaflow.name" . }}
{{- $config := "--config=/etc/deltaflow/config/cluster.toml" }}
{{- range $role := include "deltaflow.roles" . | splitList " " }}
{{- $settings := mergeOverwrite (deepCopy $.Values.defaults) (index $.Values $role) }}
{{- $selector := set (include "deltaflow.selector" $ | fromYaml) "app.kubernetes.io/component" $role }}
{{- $peers := dict "topologyKey" $settings.topologyKey "labelSelector" (dict "matchLabels" $selector) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $role }}
  labels: {{- include "deltaflow.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ $settings.replicas }}
  # No node can be ready until others run, so all start at once. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $selector }}
  template:
    metadata:
      labels: {{ toJson $selector }}
      annotations: {{ toJson $settings.podAnnotations }}
    spec:
      serviceAccountName: {{ $name }}
      # The variables that describe a Service would have names like those that configure DeltaFlow and etcd.
      enableServiceLinks: false
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ . }}
        {{- end }}
      {{- end }}
      {{- with $settings.priorityClassName }}
      priorityClassName: {{ . }}
      {{- end }}
      nodeSelector: {{ toJson $settings.nodeSelector }}
      tolerations: {{ toJson $settings.tolerations }}
      affinity:
        podAntiAffinity:
          {{- if eq $settings.spread "required" }}
          requiredDuringSchedulingIgnoredDuringExecution: [{{ toJson $peers }}]
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution: [{ weight: 100, podAffinityTerm: {{ toJson $peers }} }]
          {{- end }}
      {{- if and $.Values.zones (not $settings.storage) }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {{ toJson $peers.labelSelector }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: deltaflow
          image: "{{ $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}"
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args: [node, {{ $config }}, --data=/var/lib/deltaflow/data, --listen=0.0.0.0]
          env:
            - name: ORDINAL
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - name: DELTAFLOW_NODE
              value: {{ $role }}-$(ORDINAL)
            {{- if eq $role "gateway" }}
            - name: DELTAFLOW_TOKEN_FILE
              value: /etc/deltaflow/token/token
            {{- end }}
            {{- range $settings.env }}
            - {{ toJson . }}
            {{- end }}
          {{- if and $.Values.bucket.existingSecret (has $role (list "gateway" "sequencer" "worker")) }}
          envFrom:
            - secretRef: { name: {{ $.Values.bucket.existingSecret }} }
          {{- end }}
          {{- if eq $role "gateway" }}
          ports:
            - { name: http, containerPort: 7070 }
            - { name: postgres, containerPort: 7071 }
          # The gateway serves on while the Service stops sending it new connections.
          lifecycle: { preStop: { sleep: { seconds: 5 } } }
          {{- end }}
          readinessProbe:
            {{- if eq $role "gateway" }}
            # While no gateway takes input, all stay in the Service, so that clients can read, and drop what fills a disk.
            httpGet: { path: "/readyz?fail_open=true", port: http, scheme: {{ ternary "HTTPS" "HTTP" $.Values.tls.enabled }} }
            {{- else }}
            exec: { command: [deltaflow, node, {{ $config }}, --check] }
            {{- end }}
            periodSeconds: 5
            timeoutSeconds: 10
            # A gateway that fails one check during a failover should not leave the Service.
            failureThreshold: {{ ternary 2 1 (eq $role "gateway") }}
          livenessProbe:
            exec: { command: [deltaflow, node, {{ $config }}, --check-alive] }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          resources: {{ toJson $settings.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/deltaflow }
            - { name: tmp, mountPath: /tmp }
            - { name: config, mountPath: /etc/deltaflow/config, readOnly: true }
            {{- if $.Values.tls.enabled }}
            - { name: tls, mountPath: /etc/deltaflow/tls, readOnly: true }
            {{- end }}
            {{- if eq $role "gateway" }}
            - { name: token, mountPath: /etc/deltaflow/token, readOnly: true }
            {{- end }}
            {{- range $settings.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: config, configMap: { name: {{ $name }} } }
        {{- if $.Values.tls.enabled }}
        - name: tls
          secret:
            secretName: {{ $.Values.tls.existingSecret | default (printf "%s-tls" $name) }}
            items: [{ key: ca.crt, path: authority.pem }, { key: tls-combined.pem, path: nodes.pem }]
        {{- end }}
        {{- if eq $role "gateway" }}
        - { name: token, secret: { secretName: {{ $.Values.token.existingSecret | default (printf "%s-token" $name) }} } }
        {{- end }}
        {{- if not $settings.storage }}
        - { name: data, emptyDir: {} }
        {{- end }}
        {{- range $settings.volumes }}
        - {{ toJson . }}
        {{- end }}
  {{- with $settings.storage }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $settings.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: { requests: { storage: {{ . }} } }
  {{- end }}
{{- end }}
