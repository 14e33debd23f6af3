listen_address: 10.0.0.4:7420
# Browsers do not trust this certificate; see docs/web-gateway.md.
tls:
  certificate_file: /etc/sowatch/account-tls.pem
  key_file: /etc/sowatch/account-tls.key
account_keys_file: /etc/sowatch/account.keys
trackers:
  urls: [https://10.0.0.1:7402, https://10.0.0.2:7402, https://10.0.0.3:7402]
  trust_file: /etc/sowatch/tls.pem
# Your identity provider. For free content, replace this section with `public_catalogue: true`.
login:
  jwks_url: https://login.example.com/.well-known/jwks.json
  issuer: https://login.example.com/
  audience: sowatch
# Saves each join a request. Remove it if a proxy decides which titles a user may watch.
includes_descriptors: true
# For Prometheus; keep it from viewers.
health_address: 10.0.0.4:7421
health_tls:
  certificate_file: /etc/sowatch/account-tls.pem
  key_file: /etc/sowatch/account-tls.key
