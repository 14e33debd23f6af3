listen_address: 10.0.0.4:7420
tls:
  certificate_file: /etc/sowatch/tls.pem
  key_file: /etc/sowatch/tls.key
key_ring_file: /etc/sowatch/cluster.keys
trackers:
  urls: [https://10.0.0.1:7402, https://10.0.0.2:7402, https://10.0.0.3:7402]
  trust_file: /etc/sowatch/tls.pem
