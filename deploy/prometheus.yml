# A Prometheus for one cluster. Put each process's `metrics` address among the targets, and add your Alertmanager.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  # The nodes, spares and routers.
  - job_name: clockwork
    static_configs:
      - targets: ["node0.example.com:7404", "node1.example.com:7404", "spare0.example.com:7404"]
  - job_name: clockwork-voters
    static_configs:
      - targets: ["node0.example.com:7414", "node1.example.com:7414", "spare0.example.com:7414"]
  - job_name: clockwork-edge
    static_configs:
      - targets: ["edge0.example.com:7405", "edge1.example.com:7405"]
  - job_name: clockwork-archive
    static_configs:
      - targets: ["archive0.example.com:7406", "archive1.example.com:7406"]
  - job_name: clockwork-backup
    static_configs:
      - targets: ["backup0.example.com:7407"]
