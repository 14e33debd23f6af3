# docs/configuration.md lists every key. Only node_id, zone and the three addresses differ by machine.
cluster_id: production
node_id: 1
zone: east-a
data_directory: /var/lib/sowatch/tracker
key_file: /etc/sowatch/cluster.keys
seeds:
  1: 10.0.0.1:7401
  2: 10.0.0.2:7401
  3: 10.0.0.3:7401
# Read when the cluster is founded; `sowatch shard grow` raises it later. Use two or three for each tracker that it will have.
shard_count: 12
# For `sowatch report savings`: the Prometheus that runs with deploy/monitoring/prometheus.yaml.
prometheus_url: http://10.0.0.9:9090
datagram_address: 10.0.0.1:7400
replication_address: 10.0.0.1:7401
admin:
  address: 10.0.0.1:7402
  # A copy of tls.pem, to which a renewal appends the next certificate.
  # trust_file: /etc/sowatch/trust.pem
  tls:
    certificate_file: /etc/sowatch/tls.pem
    key_file: /etc/sowatch/tls.key
