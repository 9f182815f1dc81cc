# Alert rules for fencevol. They assume that the scrape job is named "fencevol" and covers every
# node. Only the leading monitor exports the fencevol_cluster_* metrics.
groups:
  - name: fencevol
    rules:
      - alert: FencevolNoQuorum
        expr: >
          max by (cluster_id, pair) (fencevol_monitor_leader) == 0
          or avg by (cluster_id, pair) (fencevol_cluster_monitor_voting) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No monitor leads a quorum that votes, so I/O waits, at the latest after the next fault.

      - alert: FencevolNoMonitor
        expr: absent(fencevol_monitor_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor serves its metrics. If they are down, all I/O waits.

      - alert: FencevolShardUnavailable
        expr: >
          min by (cluster_id, pair, shard) (fencevol_cluster_shard_serving) == 0
          or min by (cluster_id, pair, shard) (
            fencevol_host_shard_reachable and on (cluster_id, node) fencevol_host_ready == 1) == 0
          or max by (cluster_id, pair, shard) (
            fencevol_target_disk_stall_seconds * fencevol_target_primary) >= 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no primary that serves every host. `fencevol status` says why.

      - alert: FencevolNotRedundant
        expr: min by (cluster_id, pair) (fencevol_cluster_shard_copies) < 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some data has only one current copy.

      - alert: FencevolUnrepairedBlocks
        expr: increase(fencevol_target_unrepaired_blocks_total[2h]) > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.node }} has corrupt blocks that its peer could not replace.'

      - alert: FencevolStoreAlmostFull
        expr: >
          sum by (cluster_id, node) (fencevol_target_live_bytes)
          / sum by (cluster_id, node) (fencevol_store_capacity_bytes) > 0.75
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The store of {{ $labels.node }} is {{ $value | humanizePercentage }} full.

      - alert: FencevolTargetSlow
        expr: max by (cluster_id, target, part) (fencevol_cluster_target_slow) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.target }} is far slower than its peer. The slow part is its {{ $labels.part }}.'

      - alert: FencevolTargetReplaced
        expr: >
          max by (cluster_id, target) (fencevol_cluster_target_replacements) > 0
          unless max by (cluster_id, target) (fencevol_cluster_target_replacements offset 1d)
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.target }} has replaced a failed target within the last day. Add a new spare.'

      - alert: FencevolReplacementWaits
        expr: max by (cluster_id, target) (fencevol_cluster_target_replacement_due) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No spare replaces {{ $labels.target }} until its peer has verified its copy. `fencevol status` says why.

      - alert: FencevolNodeDown
        expr: up{job="fencevol"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not serve its metrics.'

      - alert: FencevolMonitorNotVoting
        expr: min by (cluster_id, monitor) (fencevol_cluster_monitor_voting) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.monitor }} is down or waits to recover its state.'

      - alert: FencevolHostFenced
        # A host stays fenced in a pair that it has not used since.
        expr: >
          max by (cluster_id, host) (fencevol_cluster_host_state{state=~"fencing|fenced"}) == 1
          unless max by (cluster_id, host) (fencevol_cluster_host_state{state="active"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.host }} is fenced. Restart its VMs on other hosts.'

      - alert: FencevolHostNotReady
        expr: fencevol_host_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has no epoch or no lease, so its clients wait.'

      - alert: FencevolStaleClients
        expr: fencevol_host_stale_clients > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has running clients that get only errors. Stop or restart them.'

      - alert: FencevolStaleAttachment
        expr: fencevol_host_stale_attachment > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: 'Token {{ $labels.token }} on {{ $labels.node }} gets only errors for disk {{ $labels.disk }}. Stop its VM, and detach it.'

      - alert: FencevolRequestErrors
        expr: sum by (cluster_id, node) (rate(fencevol_host_request_errors_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests of clients fail on {{ $labels.node }}. Its log has the causes.

      - alert: FencevolSlowFlushes
        expr: >
          histogram_quantile(0.99, rate(fencevol_host_request_seconds_bucket{kind="flush"}[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of flushes on {{ $labels.node }} is {{ $value | humanizeDuration }}.

      - alert: FencevolRepairedBlocks
        expr: increase(fencevol_target_repaired_blocks_total[2h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} has repaired corrupt blocks. Its disk may be failing.'

      - alert: FencevolMixedReleases
        expr: >
          fencevol_node_info
            and on (cluster_id) count by (cluster_id) (count by (cluster_id, release) (fencevol_node_info)) > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} runs release {{ $labels.release }}, and other nodes do not.'

      - alert: FencevolKeyRotationUnfinished
        expr: fencevol_node_keys > 1
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} accepts two cluster keys. Give it only the new one, and restart it.'

      - alert: FencevolUpgradeNotFinalized
        expr: max by (cluster_id) (max_over_time(fencevol_cluster_upgrade_pending[5m])) > 0
        for: 7d
        labels: {severity: warning}
        annotations:
          summary: An upgrade is not finalized. Run `fencevol upgrade finalize`, or go back.

      - alert: FencevolStatusWarning
        expr: max by (cluster_id) (fencevol_cluster_warnings) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '`fencevol status` shows a warning that needs an operator.'
