# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]

tests:
  - name: transient and past problems fire no alert
    interval: 1m
    input_series:
      - series: up{job="blockrelay"}
        values: 1+0x90
      - series: blockrelay_ready
        values: 0+0x5 1+0x85
      - series: blockrelay_peers
        values: 8+0x90
      - series: blockrelay_tip_height
        values: 0+1x90
      - series: blockrelay_save_failures_total
        values: 3+0x90
      - series: blockrelay_disk_available_bytes
        values: 500000000000-32000000x90
      - series: blockrelay_damaged_blocks_total
        values: 1+0x90
      - series: blockrelay_undelivered_blocks
        values: 0+0x85 1+0x5
      - series: blockrelay_refused_headers_total{reason="unknown_producer"}
        values: 0+0x80 1+0x10
      - series: blockrelay_block_age_seconds_bucket{le="3"}
        values: 0+1x90
      - series: blockrelay_block_age_seconds_bucket{le="5"}
        values: 0+1x90
      - series: blockrelay_block_age_seconds_bucket{le="+Inf"}
        values: 0+1x90
      - series: blockrelay_missing_transactions_total
        values: 0+5x90
      - series: blockrelay_block_transactions_total
        values: 0+100x90
      - series: blockrelay_socket_drops_total
        values: 9+0x90
      - series: blockrelay_warning{kind="chain_gap"}
        values: 0+0x87 1+0x3
      - series: blockrelay_duplicate_key_handshakes_total
        values: 0+0x87 1+0x3
      - series: blockrelay_engine_restarts_total
        values: 1+0x90
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: a private producer needs only its sentries
    interval: 1m
    input_series:
      - series: blockrelay_peers{instance="both_sentries"}
        values: 2+0x30
      - series: blockrelay_expected_peers{instance="both_sentries"}
        values: 2+0x30
      - series: blockrelay_peers{instance="one_sentry_lost"}
        values: 1+0x30
      - series: blockrelay_expected_peers{instance="one_sentry_lost"}
        values: 2+0x30
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BlockrelayFewPeers",instance="one_sentry_lost"}', value: 1}

  - name: each persistent problem fires its alert
    interval: 1m
    input_series:
      - series: up{job="blockrelay"}
        values: 0+0x90
      - series: blockrelay_ready
        values: 0+0x90
      - series: blockrelay_peers
        values: 0+0x90
      - series: blockrelay_tip_height
        values: 7+0x90
      - series: blockrelay_save_failures_total
        values: 0+1x90
      - series: blockrelay_disk_available_bytes
        values: 4000000000-32000000x90
      - series: blockrelay_damaged_blocks_total
        values: 0+0x60 1+0x30
      - series: blockrelay_undelivered_blocks
        values: 1+0x90
      - series: blockrelay_refused_headers_total{reason="unknown_producer"}
        values: 0+1x90
      - series: blockrelay_block_age_seconds_bucket{le="3"}
        values: 0+0x90
      - series: blockrelay_block_age_seconds_bucket{le="5"}
        values: 0+1x90
      - series: blockrelay_block_age_seconds_bucket{le="+Inf"}
        values: 0+1x90
      - series: blockrelay_missing_transactions_total
        values: 0+50x90
      - series: blockrelay_block_transactions_total
        values: 0+100x90
      - series: blockrelay_socket_drops_total
        values: 0+9x90
      - series: blockrelay_pool_evictions_total
        values: 0+9x90
      - series: blockrelay_warning{kind="chain_gap"}
        values: 1+0x90
      - series: blockrelay_duplicate_key_handshakes_total
        values: 0+60x90
      - series: blockrelay_engine_restarts_total
        values: 0+0x80 1+0x10
      - series: blockrelay_peers{instance="second"}
        values: 3+0x90
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="BlockrelayDown"}', value: 1}
          - {labels: '{alertname="BlockrelayNotReady"}', value: 1}
          - {labels: '{alertname="BlockrelayNoPeers"}', value: 1}
          - {labels: '{alertname="BlockrelayTipStalled"}', value: 1}
          - {labels: '{alertname="BlockrelaySaveFailures"}', value: 1}
          - {labels: '{alertname="BlockrelayDiskLow"}', value: 1}
          - {labels: '{alertname="BlockrelayDiskFilling"}', value: 1}
          - {labels: '{alertname="BlockrelayDamagedBlocks"}', value: 1}
          - {labels: '{alertname="BlockrelayFewPeers"}', value: 1}
          - {labels: '{alertname="BlockrelayUndeliveredBlocks"}', value: 1}
          - {labels: '{alertname="BlockrelayUnknownProducer"}', value: 1}
          - {labels: '{alertname="BlockrelaySlowBlocks"}', value: 1}
          - {labels: '{alertname="BlockrelayPoolMisses"}', value: 1}
          - {labels: '{alertname="BlockrelayPoolEvictions"}', value: 1}
          - {labels: '{alertname="BlockrelaySocketDrops"}', value: 1}
          - {labels: '{alertname="BlockrelayActionRequired"}', value: 1}
          - {labels: '{alertname="BlockrelayDuplicateNodeKey"}', value: 1}
          - {labels: '{alertname="BlockrelayOutOfMemory"}', value: 1}

  - name: A retired key that must stay configured causes no alert, and hides no other warning
    interval: 1m
    input_series:
      - {series: 'blockrelay_warning{kind="revoked_producer"}', values: 1x10}
      - {series: 'blockrelay_warning{kind="pool_eviction"}', values: 1x10}
      - {series: 'blockrelay_warning{kind="chain_gap"}', values: 1x10}
    promql_expr_test:
      - expr: count by (kind) (ALERTS{alertname="BlockrelayActionRequired", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{kind="chain_gap"}', value: 1}
