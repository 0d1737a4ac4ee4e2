image:
  # Where you have pushed the release's image.
  repository: deltaflow
  # The default is the chart's own version.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# The name by which nodes recognize their own cluster and their own disks. The default is NAMESPACE-RELEASE.
clusterName: ""
# The DNS domain of the Kubernetes cluster.
clusterDomain: cluster.local

# More keys for the cluster's configuration file, such as `shards`, `memory`, `restore` or `layout-version`.
config:
  # The threads in each worker. Give a worker at least as many CPUs.
  threads: 4

token:
  # A Secret with the key `token`. Without one, the chart creates a token once, and keeps it.
  existingSecret: ""

tls:
  enabled: true
  # A Secret with the keys `ca.crt` and `tls-combined.pem`. Without one, the chart creates a certificate once, and keeps it.
  existingSecret: ""
  # More names and IP addresses by which clients know the gateways, for the certificate that the chart creates.
  extraNames: []
  extraAddresses: []
# Allows traffic without TLS, as `tls.enabled: false` and an etcd at http:// URLs need. Only for a network that you trust.
insecure: false

# The client URLs of an etcd that you run yourself. With these, the chart runs no etcd.
etcdUrls: []

bucket:
  # An S3 bucket, as s3://BUCKET/PREFIX. With one, the chart runs no stores.
  url: ""
  # A Secret whose keys are the AWS_* variables. Leave it out if the service account grants access.
  existingSecret: ""

service:
  type: ClusterIP
  annotations: {}
  httpPort: 7070
  postgresPort: 7432

serviceAccount:
  annotations: {}

# With `cluster`, one pod may be evicted at a time. With `role`, one of each role may, which is what the loss of a machine
# does. Choose `role` if the volumes are local, since an evicted pod then cannot run again until its machine is back.
disruptionBudget: cluster

# Only the cluster's own pods may connect to any port other than the two that gateways serve clients on.
networkPolicy: true

# Three or more zones, of which the cluster can then lose any one. For a new cluster, give each a storage class whose
# volumes are in that zone. For one that has its volumes already, list the nodes that each zone has instead.
#   - { name: east-1a, storageClass: ssd-east-1a }
#   - { name: east-1a, nodes: [gateway-0, etcd-2, sequencer-0, store-1, worker-0] }
zones: []

# These settings apply to each role that does not override them.
defaults:
  # Whether two pods of one role must be on different machines (`required`) or only should be (`preferred`).
  spread: required
  # What counts as one machine.
  topologyKey: kubernetes.io/hostname
  storageClass: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  env: []
  # More volumes and mounts, such as those for the secrets of sources and sinks.
  volumes: []
  volumeMounts: []

# Unless `config.memory` is set, a node's memory budget is half of its limit. The rest is left to the page cache.
# A role with no `storage` gets a folder that lasts only as long as its pod.
gateway:
  replicas: 2
  resources: { requests: { cpu: 1, memory: 4Gi }, limits: { memory: 4Gi } }
etcd:
  replicas: 3
  storage: 4Gi
  resources: { requests: { cpu: 250m, memory: 1Gi }, limits: { memory: 1Gi } }
sequencer:
  replicas: 3
  storage: 10Gi
  resources: { requests: { cpu: 500m, memory: 4Gi }, limits: { memory: 4Gi } }
store:
  replicas: 3
  storage: 100Gi
  resources: { requests: { cpu: 500m, memory: 2Gi }, limits: { memory: 2Gi } }
worker:
  replicas: 2
  storage: 100Gi
  resources: { requests: { cpu: 4, memory: 16Gi }, limits: { memory: 16Gi } }
