# One release holds one bank's nodes of one model. See docs/kubernetes.md.

# Required. Build it from the Containerfile, for example as registry.example/volary:1.
image: ""
imagePullSecrets: []

# The user and group of the processes, and the group of the volumes.
userId: 10001

replica:
  enabled: false
  # Runs no replica, so that `kubectl exec` can run `volary store init` or `restore` on its volumes.
  maintenance: false
  # A Secret with the keys authority.crt, store.crt, store.key and store.roster.
  secretName: ""
  # For a successor model, the name of its roster file, which replaces store.roster.
  rosterFile: ""
  # Further keys of store.toml, as TOML text.
  config: ""
  storageClassName: ""
  dataSize: 400Gi
  # Holds the genesis directory and the founding record.
  genesisSize: 1Gi
  service:
    type: ClusterIP
    # The ports of this replica's `url` and `peer_url` in the roster.
    port: 7443
    peerPort: 2380
    annotations: {}
    loadBalancerSourceRanges: []
  resources:
    requests: {cpu: "4", memory: 4Gi}
  env: []
  nodeSelector: {}
  tolerations: []

storage:
  enabled: false
  # A Secret with the keys authority.crt, storage.crt, storage.key and storage.roster.
  secretName: ""
  # For a successor model, the name of its roster file, which replaces storage.roster.
  rosterFile: ""
  # Further keys of storage.toml, as TOML text.
  config: ""
  storageClassName: ""
  dataSize: 200Gi
  service:
    type: ClusterIP
    # The port of this node's `url` in the roster.
    port: 7444
    annotations: {}
    loadBalancerSourceRanges: []
  resources:
    requests: {cpu: "4", memory: 4Gi}
  env: []
  nodeSelector: {}
  tolerations: []

# The `replica_urls` of the trainers and the storage node.
replicaUrls: []

# By name. Each entry overrides keys of trainerDefaults. Together they share their downloads through relays.
#   trainer-1:
#     secretName: trainer-1
#     dataClaimName: transactions
trainers: {}

trainerDefaults:
  # A Secret with the keys authority.crt, NAME.crt, NAME.key and NAME.roster.
  secretName: ""
  # For a successor model, the name of its roster file, which replaces NAME.roster.
  rosterFile: ""
  # A PersistentVolumeClaim with the records. It is mounted read-only at /data, and must be readable by userId.
  dataClaimName: ""
  # Further keys of the trainer's file, as TOML text. It must set data.path.
  config: |
    [data]
    path = "/data"
  storageClassName: ""
  stateSize: 20Gi
  resources:
    requests: {cpu: "1", memory: 2Gi}
  # For example HTTPS_PROXY.
  env: []
  nodeSelector: {}
  tolerations: []
