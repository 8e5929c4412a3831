# Prometheus configuration for a member's machine. A member's metrics show when it
# writes: do not forward them.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [member-alerts.yml]
scrape_configs:
  - job_name: meridian-member
    # A copy of the member's api_metrics_token_file; docs/monitoring.md creates both.
    authorization: {credentials_file: /etc/prometheus/meridian.token}
    static_configs:
      - targets: ["127.0.0.1:7400"]
