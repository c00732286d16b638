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
      - { series: 'kestrel_relay_maps_total{instance="relays"}', values: 0+1x15 }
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
  - name: a node that is cut off raises an alert, and one whose peers are partly down does not
    interval: 30s
    input_series:
      - { series: 'kestrel_unanswered_polls{instance="outage"}', values: 3x6 8 3x3 }
      - { series: 'kestrel_feed_depth{instance="outage"}', values: 0x10 }
      - { series: 'kestrel_upstreams_answering{instance="outage"}', values: 0x10 }
      - { series: 'kestrel_unanswered_polls{instance="validator"}', values: 0x4 8x5 }
      - { series: 'kestrel_feed_depth{instance="follower"}', values: -1x10 }
      - { series: 'kestrel_upstreams_answering{instance="follower"}', values: 0x10 }
      - { series: 'kestrel_feed_depth{instance="unfed"}', values: -1x10 }
      - { series: 'kestrel_upstreams_answering{instance="unfed"}', values: 2x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="KestrelCutOff",instance="validator"}', value: 1 }
          - { labels: '{alertname="KestrelCutOff",instance="follower"}', value: 1 }
  - name: a node that stays demoted raises an alert whether or not it leads, and one short demotion does not
    interval: 1m
    input_series:
      - { series: 'kestrel_demoted{instance="leads"}', values: 1x10 }
      - { series: 'kestrel_demotions_age_seconds{instance="leads"}', values: 5x10 }
      - { series: 'kestrel_demoted{instance="new"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN }
      - { series: 'kestrel_demotions_age_seconds{instance="new"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN }
      - { series: 'kestrel_waves_with_duty_total{instance="never leads"}', values: 0+6x10 }
      - { series: 'kestrel_waves_passed_over_total{instance="never leads"}', values: 0+140x10 }
      - { series: 'kestrel_demoted{instance="once"}', values: 0x5 1x4 }
      - { series: 'kestrel_demotions_age_seconds{instance="once"}', values: 100+60x5 10+60x4 }
      - { series: 'kestrel_waves_with_duty_total{instance="once"}', values: 0+150x5 775+150x4 }
      - { series: 'kestrel_waves_passed_over_total{instance="once"}', values: 0x5 125x4 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="KestrelDemoted",instance="leads"}', value: 1 }
          - { labels: '{alertname="KestrelDemoted",instance="never leads"}', value: 1 }
  - name: an old root and a lasting lack of one raise alerts, and roots that come just before their blocks do not
    interval: 30s
    input_series:
      - { series: 'kestrel_ready{instance="halted"}', values: 1x30 }
      - { series: 'kestrel_current{instance="halted"}', values: 0x30 }
      - { series: 'kestrel_ready{instance="wiped"}', values: 0x30 }
      - { series: 'kestrel_current{instance="wiped"}', values: 0x30 }
      - { series: 'kestrel_ready{instance="early roots"}', values: 0x30 }
      - { series: 'kestrel_current{instance="early roots"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="KestrelNotCurrent",instance="halted"}', value: 1 }
          - { labels: '{alertname="KestrelNotReady",instance="wiped"}', value: 1 }
  - name: epochs that run out raise an alert, unless the next soon comes
    interval: 30s
    input_series:
      - { series: 'kestrel_epochs_ending{instance="forgotten"}', values: 0 1x5 }
      - { series: 'kestrel_epochs_ending{instance="just in time"}', values: 0 1 1 0 1 0 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="KestrelEpochsEnding",instance="forgotten"}', value: 1 }
  - name: a root that stands still raises an alert, and one that moves among sparse slots does not
    interval: 30s
    input_series:
      - { series: 'kestrel_ready{instance="stalled"}', values: 1x20 }
      - { series: 'kestrel_slot{instance="stalled"}', values: 1000+75x20 }
      - { series: 'kestrel_root_slot{instance="stalled"}', values: 990x20 }
      - { series: 'kestrel_ready{instance="sparse"}', values: 1x20 }
      - { series: 'kestrel_slot{instance="sparse"}', values: 65536+3276800x20 }
      - { series: 'kestrel_root_slot{instance="sparse"}', values: 0+3276800x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="KestrelRootStalled",instance="stalled"}', value: 1 }
  - name: a transport, which is neither current nor not, raises an alert if it is not ready
    interval: 1m
    input_series:
      - { series: 'kestrel_ready{instance="transport"}', values: 0x12 }
      - { series: 'kestrel_current{instance="transport"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="KestrelNotReady"}', value: 1 }
