listen_address: 10.0.1.1:7410
content_directory: /var/lib/sowatch/content
copied_titles: ['*']
slot_count: 1000
credential_file: /etc/sowatch/server.credential
access_keys_file: /etc/sowatch/access.keys
trackers:
  urls: [https://10.0.0.1:7402, https://10.0.0.2:7402, https://10.0.0.3:7402]
  trust_file: /etc/sowatch/tls.pem
# For Prometheus and load balancers; keep it from viewers.
health_address: 10.0.1.1:7411
health_tls:
  certificate_file: /etc/sowatch/server-tls.pem
  key_file: /etc/sowatch/server-tls.key
# For browsers: a certificate for the hosts of the account service's server_url.
# web_tls:
#   certificate_file: /etc/sowatch/web-tls.pem
#   key_file: /etc/sowatch/web-tls.key
