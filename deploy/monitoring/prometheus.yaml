# Scrapes the deployment of docs/deployment.md. The alerts rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: sowatch-tracker
    # Savings reports lose a killed tracker's counts since its last scrape.
    scrape_interval: 5s
    scheme: https
    tls_config: {ca_file: /etc/sowatch/tls.pem}
    static_configs:
      - targets: [10.0.0.1:7402, 10.0.0.2:7402, 10.0.0.3:7402]
  - job_name: sowatch-server
    scheme: https
    # One certificate serves every server's health_address.
    tls_config: {ca_file: /etc/sowatch/server-tls.pem, server_name: sowatch-server}
    static_configs:
      - targets: [10.0.1.1:7411]
  - job_name: sowatch-account
    scheme: https
    tls_config: {ca_file: /etc/sowatch/account-tls.pem}
    static_configs:
      - targets: [10.0.0.4:7421]
  # Remove this job if you serve no browsers.
  - job_name: sowatch-web-gateway
    scheme: https
    tls_config: {ca_file: /etc/sowatch/server-tls.pem, server_name: sowatch-server}
    static_configs:
      - targets: [10.0.0.5:7431]
