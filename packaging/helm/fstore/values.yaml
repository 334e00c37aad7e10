# docs/kubernetes.md explains these values.

image: ""  # Required. Built from the repository's Dockerfile.
store: ""  # Required. For example s3://shop/db.
storeSecret: ""  # A Secret whose keys become variables, such as AWS_ACCESS_KEY_ID.
serviceAccountName: ""  # For the credentials of an IAM role instead.

authSecret: ""  # A Secret with the keys `users` and `password`. Required unless allowAnonymous is true.
user: node  # The user of that password.
allowAnonymous: false
tlsSecret: ""  # A Secret with the keys tls.crt, tls.key and ca.crt.

clusterDomain: cluster.local

# `options` are further options of the subcommand, without their leading dashes.
primary:
  replicas: 2  # One is the primary, and the others can take over.
  storageClassName: ""
  storage: 100Gi
  resources: {requests: {cpu: 8, memory: 20Gi}, limits: {memory: 20Gi}}
  options: {memory-cache: 16GiB, threads: 4}
follower:
  replicas: 2
  storageClassName: ""
  storage: 100Gi
  resources: {requests: {cpu: 4, memory: 20Gi}, limits: {memory: 20Gi}}
  options: {memory-cache: 16GiB, threads: 4}
logNode:
  enabled: true  # If false, writes commit in the store.
  replicas: 3
  topologyKey: topology.kubernetes.io/zone  # No two log nodes share a value of this label.
  storageClassName: ""
  storage: 5Gi
  resources: {requests: {cpu: 1, memory: 512Mi}}
  options: {}
router:
  replicas: 2
  resources: {requests: {cpu: 2, memory: 512Mi}}
  options: {threads: 2}
