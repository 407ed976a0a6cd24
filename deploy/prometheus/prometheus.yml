global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: phasordb # The alert rules select this name.
    scheme: https
    tls_config:
      ca_file: ca.crt
    authorization:
      credentials_file: prometheus.token # From: phasordb token create prometheus --scope read
    static_configs:
      - targets: [db1.example:8430, db2.example:8430, db3.example:8430]
        labels: {role: coordinator}
      - targets: [db1.example:8440, db2.example:8440, db3.example:8440]
        labels: {role: journal}
      - targets: [db1.example:8420, db2.example:8420, db3.example:8420]
        labels: {role: node}
      - targets: [substation1.example:8450] # phasordb collect --metrics-listen
        labels: {role: collector}
