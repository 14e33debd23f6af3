# Prometheus rules for one cluster, whose trackers are scraped as the job "sowatch-tracker". See docs/runbook.md.
groups:
  - name: sowatch-tracker
    rules:
      - alert: SowatchTrackerDown
        expr: up{job="sowatch-tracker"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart or replace it before any other tracker."
      - alert: SowatchTrackerNotReady
        expr: sowatch_tracker_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is out of service. `sowatch status` gives the cause."
      - alert: SowatchGroupHasNoLeader
        expr: max by (group) (sowatch_tracker_group_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has lost its quorum."
      - alert: SowatchFrequentElections
        expr: max by (group) (delta(sowatch_tracker_group_term[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps changing its leader. Check disks, pauses and the network."
      - alert: SowatchLatePieces
        expr: sum(rate(sowatch_tracker_late_pieces_total[5m])) / sum(rate(sowatch_tracker_pieces_total[5m])) > 0.0001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of pieces miss their deadline."
      - alert: SowatchOverloaded
        expr: >
          sum by (instance) (rate(sowatch_tracker_refusals_total{reason="overloaded"}[2m]))
          / sum by (instance) (rate(sowatch_tracker_exchanges_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is saturated or at its admission limit. Add a tracker."
      - alert: SowatchNoSource
        expr: >
          sum(rate(sowatch_tracker_refusals_total{reason="no_source"}[5m]))
          / sum(rate(sowatch_tracker_lists_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Servers are out of slots, or do not hold a title."
      - alert: SowatchDroppedDatagrams
        expr: rate(sowatch_tracker_dropped_datagrams_total{cause=~"receive_buffer_full|saturated"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops requests without a refusal. Add a tracker, or raise net.core.rmem_max."
      - alert: SowatchSlowReplies
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(sowatch_tracker_reply_duration_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of replies on {{ $labels.instance }} is above 50 ms. Check its disk's sync time."
      - alert: SowatchMapVersionsDiffer
        expr: max(sowatch_tracker_map_version) > min(sowatch_tracker_map_version)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A tracker has not loaded the current map."
  - name: sowatch-server
    rules:
      - alert: SowatchServerCredentialExpiring
        expr: sowatch_server_credential_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Trackers will stop listing {{ $labels.instance }} when its credential expires. Replace its credential_file."
