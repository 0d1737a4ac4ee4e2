# A cluster of twelve nodes on one machine, with TLS and a token. See docs/operations/containers.md.
#
#   echo "DELTAFLOW_TOKEN=$(openssl rand -hex 24)" >>.env
#   docker compose up --detach

name: deltaflow

x-container: &container
  image: ${DELTAFLOW_IMAGE:?name the image, such as deltaflow:1.2.3}
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-node: &node
  <<: *container
  command: [node, --config=/etc/deltaflow/cluster.toml, --data=/var/lib/deltaflow, --listen=0.0.0.0]
  restart: unless-stopped
  depends_on:
    certificates: { condition: service_completed_successfully }
  # A node is healthy once it has caught up, so that the cluster could lose another.
  healthcheck:
    test: [CMD, deltaflow, node, --config=/etc/deltaflow/cluster.toml, --check]
    interval: 10s
    timeout: 10s
    retries: 1
    start_period: 2m

x-mounts:
  - &config ./cluster.toml:/etc/deltaflow/cluster.toml:ro,z
  # This is writable so that the nodes can renew their certificates before they expire.
  - &tls tls:/etc/deltaflow/tls

x-token: &token
  DELTAFLOW_TOKEN: ${DELTAFLOW_TOKEN:?choose a token of 16 or more characters}

services:
  # Makes whichever certificates are missing, and exits.
  certificates:
    <<: *container
    command:
      - certify
      - /etc/deltaflow/tls
      - gateway-0,gateway-1,etcd-0,etcd-1,etcd-2,sequencer-0,sequencer-1,store-0,store-1,store-2,worker-0,worker-1
      - --clients=gateway-0,gateway-1,${DELTAFLOW_CLIENT_NAMES:-localhost,127.0.0.1}
    volumes: [*tls]

  gateway-0:
    <<: *node
    environment: { <<: *token, DELTAFLOW_NODE: gateway-0 }
    ports: ["127.0.0.1:7070:7070", "127.0.0.1:7071:7071"]
    volumes: [*config, *tls, "gateway-0:/var/lib/deltaflow"]
  gateway-1:
    <<: *node
    environment: { <<: *token, DELTAFLOW_NODE: gateway-1 }
    ports: ["127.0.0.1:7073:7070", "127.0.0.1:7074:7071"]
    volumes: [*config, *tls, "gateway-1:/var/lib/deltaflow"]
  etcd-0:
    <<: *node
    environment: { DELTAFLOW_NODE: etcd-0 }
    volumes: [*config, *tls, "etcd-0:/var/lib/deltaflow"]
  etcd-1:
    <<: *node
    environment: { DELTAFLOW_NODE: etcd-1 }
    volumes: [*config, *tls, "etcd-1:/var/lib/deltaflow"]
  etcd-2:
    <<: *node
    environment: { DELTAFLOW_NODE: etcd-2 }
    volumes: [*config, *tls, "etcd-2:/var/lib/deltaflow"]
  sequencer-0:
    <<: *node
    environment: { DELTAFLOW_NODE: sequencer-0 }
    volumes: [*config, *tls, "sequencer-0:/var/lib/deltaflow"]
  sequencer-1:
    <<: *node
    environment: { DELTAFLOW_NODE: sequencer-1 }
    volumes: [*config, *tls, "sequencer-1:/var/lib/deltaflow"]
  store-0:
    <<: *node
    environment: { DELTAFLOW_NODE: store-0 }
    volumes: [*config, *tls, "store-0:/var/lib/deltaflow"]
  store-1:
    <<: *node
    environment: { DELTAFLOW_NODE: store-1 }
    volumes: [*config, *tls, "store-1:/var/lib/deltaflow"]
  store-2:
    <<: *node
    environment: { DELTAFLOW_NODE: store-2 }
    volumes: [*config, *tls, "store-2:/var/lib/deltaflow"]
  worker-0:
    <<: *node
    environment: { DELTAFLOW_NODE: worker-0 }
    volumes: [*config, *tls, "worker-0:/var/lib/deltaflow"]
  worker-1:
    <<: *node
    environment: { DELTAFLOW_NODE: worker-1 }
    volumes: [*config, *tls, "worker-1:/var/lib/deltaflow"]

volumes:
  tls:
  gateway-0:
  gateway-1:
  etcd-0:
  etcd-1:
  etcd-2:
  sequencer-0:
  sequencer-1:
  store-0:
  store-1:
  store-2:
  worker-0:
  worker-1:
