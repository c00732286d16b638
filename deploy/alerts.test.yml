# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: each cause of late blocks raises its own alert on its own node, and a well node none
    interval: 1m
    input_series:
      - { series: 'kestrel_complete_blocks_total{instance="well"}', values: 0+150x15 }
      - { series: 'kestrel_repaired_blocks_total{instance="well"}', values: 0+1x15 }
      - { series: 'kestrel_missing_slots_total{instance="well"}', values: 0+5x15 }
      - { series: 'kestrel_clock_steps_total{instance="well"}', values: 0x15 }
      - { series: 'kestrel_complete_blocks_total{instance="loss"}', values: 0+150x15 }
      - { series: 'kestrel_repaired_blocks_total{instance="loss"}', values: 0+10x15 }
      - { series: 'kestrel_validators{instance="relays"}', values: 100x15 }
      - { series: 'kestrel_relay_maps_total{instance="relays"}', values: 0+10x15 }
      - { series: 'kestrel_later_waves_total{instance="relays"}', values: 0+9x15 }
      - { series: 'kestrel_ancestor_waves_total{instance="relays"}', values: 0x15 }
      - { series: 'kestrel_validators_without_duty_total{instance="relays"}', values: 0+20x15 }
      - { series: 'kestrel_socket_received_packets_total{instance="socket"}', values: 0+10000x15 }
      - { series: 'kestrel_socket_drops_total{instance="socket"}', values: 0+100x15 }
      - { series: 'kestrel_disk_sync_seconds_bucket{instance="disk",le="0.128"}', values: 0+100x15 }
      - { series: 'kestrel_disk_sync_seconds_bucket{instance="disk",le="+Inf"}', values: 0+150x15 }
      - { series: 'kestrel_clock_steps_total{instance="clock"}', values: 0 1x14 }
      - { series: 'kestrel_overloaded{instance="well"}', values: 0x11 1 0x2 }
      - { series: 'kestrel_overloaded{instance="overload"}', values: 0x5 1 0 1 0 1 0 1 0 1 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="KestrelOverloaded",instance="overload"}', value: 1 }
          - { labels: '{alertname="KestrelLossForcesRepair",instance="loss"}', value: 1 }
          - { labels: '{alertname="KestrelRelaysDown",instance="relays"}', value: 1 }
          - { labels: '{alertname="KestrelSocketOverflow",instance="socket"}', value: 1 }
          - { labels: '{alertname="KestrelDiskSlow",instance="disk"}', value: 1 }
          - { labels: '{alertname="KestrelClockWrong",instance="clock"}', value: 1 }
  - name: an archive that is slow, down or damaged raises an alert, and so does a disk that fills
    interval: 1m
    input_series:
      - { series: 'kestrel_history_limit_bytes{instance="well"}', values: 500x15 }
      - { series: 'kestrel_history_local_bytes{instance="well"}', values: 470x15 }
      - { series: 'kestrel_archive_fault{instance="well"}', values: 0x15 }
      - { series: 'kestrel_archive_damaged_blocks_total{instance="well"}', values: 0x15 }
      - { series: 'kestrel_disk_filling{instance="well"}', values: 0x15 }
      - { series: 'kestrel_history_limit_bytes{instance="slow"}', values: 500x15 }
      - { series: 'kestrel_history_local_bytes{instance="slow"}', values: 470+10x15 }
      - { series: 'kestrel_archive_fault{instance="down"}', values: 1x15 }
      - { series: 'kestrel_archive_damaged_blocks_total{instance="damaged"}', values: 0 1x14 }
      - { series: 'kestrel_disk_filling{instance="filling"}', values: 1x15 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="KestrelArchiveBehind",instance="slow"}', value: 1 }
          - { labels: '{alertname="KestrelArchiveBehind",instance="down"}', value: 1 }
          - { labels: '{alertname="KestrelArchiveDamaged",instance="damaged"}', value: 1 }
          - { labels: '{alertname="KestrelDiskFilling",instance="filling"}', value: 1 }
