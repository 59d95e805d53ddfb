# Scrapes five monitors with a reader's credentials.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: causeline
    scheme: https
    tls_config:
      ca_file: reader/ca.pem
      cert_file: reader/cert.pem
      key_file: reader/key.pem
      server_name: causeline-monitor
    static_configs:
      - targets: [m0:7403, m1:7403, m2:7403, m3:7403, m4:7403]
