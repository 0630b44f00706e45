# The scrape job must be named blockrelay. The durations assume at least one block per minute.
groups:
  - name: blockrelay
    rules:
      - alert: BlockrelayDown
        expr: up{job="blockrelay"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Check `systemctl status blockrelay` and the log."

      - alert: BlockrelayNotReady
        expr: blockrelay_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: "`blockrelay status` gives the reason."

      - alert: BlockrelayNoPeers
        expr: blockrelay_peers == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no peers"
          description: "Check the UDP firewall, the chain name and `blockrelay peers`."

      - alert: BlockrelayTipStalled
        expr: changes(blockrelay_tip_height[5m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} delivers no blocks"
          description: "Compare the tip with other nodes, and check the producer set."

      - alert: BlockrelayActionRequired
        # revoked_producer is permanent for a retired key whose blocks a wiped node needs.
        # pool_eviction only costs time, and has its own alert.
        expr: blockrelay_warning{kind!~"revoked_producer|pool_eviction"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}"
          description: "`blockrelay status` gives the cause and the remedy."

      - alert: BlockrelayDuplicateNodeKey
        expr: increase(blockrelay_duplicate_key_handshakes_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} or one of its peers shares its node.key with another node"
          description: "The log has the node ID and the remedy."

      - alert: BlockrelayOutOfMemory
        expr: increase(blockrelay_engine_restarts_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has run out of memory"
          description: "Raise the memory limit of the process, or lower max_pool_bytes."

      - alert: BlockrelaySaveFailures
        expr: increase(blockrelay_save_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk"
          description: "The log has the error. Free space or replace the disk."

      - alert: BlockrelayDiskLow
        expr: blockrelay_disk_available_bytes < 5e9
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has less than 5 GB of free disk space"
          description: "Prune blocks or enlarge the disk."

      - alert: BlockrelayDiskFilling
        expr: predict_linear(blockrelay_disk_available_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within a day"
          description: "Prune blocks or enlarge the disk."

      - alert: BlockrelayDamagedBlocks
        expr: increase(blockrelay_damaged_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found a damaged block"
          description: "The node fetches the block again. Check the disk."

      - alert: BlockrelayFewPeers
        expr: >-
          blockrelay_peers > 0 and blockrelay_peers < 4
          unless blockrelay_peers >= blockrelay_expected_peers
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too few peers"
          description: "Check `blockrelay peers` for disconnected ones, add peers or enable discovery."

      - alert: BlockrelayUndeliveredBlocks
        expr: blockrelay_undelivered_blocks > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds blocks whose parent is not delivered"
          description: "No peer supplies an ancestor. Add a peer that has it, import the ancestor or reject the branch. Blocks below the checkpoint are never delivered; prune them."

      - alert: BlockrelayUnknownProducer
        expr: increase(blockrelay_refused_headers_total{reason="unknown_producer"}[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses the blocks of an unknown producer"
          description: "The ledger must update the producer set."

      - alert: BlockrelaySlowBlocks
        expr: histogram_quantile(0.95, rate(blockrelay_block_age_seconds_bucket[30m])) > 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds over 5% of blocks more than 3 s after their publish call"
          description: "`blockrelay status` shows the age and the stages. If those are short, check the header_peer of the log."

      - alert: BlockrelayPoolMisses
        expr: >-
          rate(blockrelay_missing_transactions_total[15m])
          / rate(blockrelay_block_transactions_total[15m]) > 0.3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks over 30% of block transactions"
          description: "Check that the ledger mirrors its pool, and max_pool_bytes."

      - alert: BlockrelayPoolEvictions
        expr: increase(blockrelay_pool_evictions_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} evicts transactions from its full pool"
          description: "Raise max_pool_bytes, or have the ledger remove what leaves its own pool."

      - alert: BlockrelaySocketDrops
        expr: increase(blockrelay_socket_drops_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops packets at its UDP socket"
          description: "Raise net.core.rmem_max to 4194304, restart the node and check the CPU load."
