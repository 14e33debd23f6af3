listen_address: 10.0.0.5:7430
# A certificate that browsers trust, for the host of the account service's gateway_urls.
tls:
  certificate_file: /etc/sowatch/web-tls.pem
  key_file: /etc/sowatch/web-tls.key
credential_file: /etc/sowatch/web-gateway.credential
trackers:
  urls: [https://10.0.0.1:7402, https://10.0.0.2:7402, https://10.0.0.3:7402]
  trust_file: /etc/sowatch/tls.pem
max_connection_count: 200000
# For Prometheus and load balancers; keep it from viewers.
health_address: 10.0.0.5:7431
health_tls:
  certificate_file: /etc/sowatch/server-tls.pem
  key_file: /etc/sowatch/server-tls.key
