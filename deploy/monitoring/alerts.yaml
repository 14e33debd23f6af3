# Prometheus rules for one cluster, scraped as in prometheus.yaml. See docs/runbook.md.
groups:
  - name: sowatch-tracker
    rules:
      - alert: SowatchAllTrackersDown
        expr: absent(up{job="sowatch-tracker"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No tracker answers. Every viewer is falling back to servers."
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
      - alert: SowatchNotInitialized
        expr: max(sowatch_tracker_initialized) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every tracker that answers is empty. Start one that has data, or run `sowatch cluster init --from BACKUP`."
      - alert: SowatchOtherFounding
        expr: max(sowatch_tracker_other_founding_nodes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Trackers of two foundings are in contact, so admin writes are refused. `sowatch status` names them."
      - alert: SowatchDivergedCopy
        expr: sowatch_tracker_diverged_copies > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has writes that the cluster has lost. `sowatch status` names the directory."
      # A new cluster has no backup until the timer's first run.
      - alert: SowatchBackupIsOld
        expr: time() - max(sowatch_tracker_last_backup_timestamp_seconds) > 3600
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Backups have stopped. The policy and the maps have no other copy outside the trackers."
      - alert: SowatchGroupHasNoLeader
        expr: max by (group) (sowatch_tracker_group_is_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has lost its quorum."
      # A group whose replicas are all down has no series for the rule above.
      - alert: SowatchGroupHasNoReplica
        expr: max(sowatch_tracker_groups) - count(count by (group) (sowatch_tracker_group_is_leader)) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Groups without a running replica: {{ $value }}."
      - alert: SowatchCatalogueDiverged
        expr: max(sowatch_tracker_diverged_titles) > 0
        labels: {severity: critical}
        annotations:
          summary: "Titles with writes that the trackers lack: {{ $value }}. Run `sowatch catalogue diff`."
      - alert: SowatchWithdrawalUnconfirmed
        expr: max(sowatch_tracker_unconfirmed_followers) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Followers that may still deliver a withdrawn title or serve a revoked user: {{ $value }}. `sowatch status` names them."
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
      - record: sowatch:server_share:rate2m
        expr: >
          sum(rate(sowatch_tracker_delivered_bytes_total{source!="peer"}[2m]))
          / (sum(rate(sowatch_tracker_delivered_bytes_total[2m])) > 0)
      - alert: SowatchServerShareRising
        expr: sowatch:server_share:rate2m - avg_over_time(sowatch:server_share:rate2m[30m] offset 5m) > 0.15
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The server share has risen by {{ $value | humanizePercentage }} of all bytes. Peers are not being used."
      - alert: SowatchOverloaded
        expr: >
          sum by (instance) (rate(sowatch_tracker_refusals_total{reason="overloaded"}[2m]))
          / sum by (instance) (rate(sowatch_tracker_exchanges_total[2m])) > 0.001
          or sum by (instance) (rate(sowatch_tracker_paced_replies_total[2m])) > 0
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
      # The minimum ignores a new leader that has yet to hear from the servers. Trackers that are cut
      # off may lead a shard with an old catalogue, so they count only if all are.
      - alert: SowatchTitleHasNoServer
        expr: >
          (min(sowatch_tracker_unserved_titles and on (instance) sowatch_tracker_control_is_current == 1)
            or min(sowatch_tracker_unserved_titles)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Titles without a live server: {{ $value }}. `sowatch status` names them."
      - alert: SowatchOriginFaulty
        expr: max(sowatch_tracker_origin_faults) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Faulty origins of titles: {{ $value }}. `sowatch status` names them and the cause."
      - alert: SowatchManifestsMissing
        expr: sowatch_tracker_missing_manifests > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Manifests that {{ $labels.instance }} lacks: {{ $value }}. Remove no other tracker."
      - alert: SowatchServersDown
        expr: >
          (min(sowatch_tracker_servers{state="down"} and on (instance) sowatch_tracker_control_is_current == 1)
            or min(sowatch_tracker_servers{state="down"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Servers that no longer report: {{ $value }}. Restart them, or drain those that are gone."
      - alert: SowatchServersNearlyFull
        expr: sum(sowatch_tracker_server_leases) / sum(sowatch_tracker_server_slots) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the servers' slots are leased."
      - alert: SowatchDamagedTitles
        expr: sowatch_server_damaged_titles > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has title files that fail their check. Its log names them."
      - alert: SowatchFailedTitles
        expr: sowatch_server_failed_titles > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot copy or delete title files. Its log gives the cause."
      - alert: SowatchServerCredentialExpiring
        expr: sowatch_server_credential_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Trackers will stop listing {{ $labels.instance }} when its credential expires. Replace its credential_file."
  - name: sowatch-account
    rules:
      - alert: SowatchAllAccountServicesDown
        expr: max(up{job="sowatch-account"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No account service answers, so no viewer can start a title."
      - alert: SowatchAccountErrors
        expr: >
          sum by (instance) (rate(sowatch_account_requests_total{status=~"5.."}[5m]))
          / sum by (instance) (rate(sowatch_account_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of its requests."
      - alert: SowatchAccountReachesNoTracker
        expr: sowatch_account_trackers_reachable == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers from its cache, and learns of no new or withdrawn title."
  - name: sowatch-web-gateways
    rules:
      - alert: SowatchAllWebGatewaysDown
        expr: max(up{job="sowatch-web-gateway"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No web gateway answers, so browsers fetch only from servers and origins."
      - alert: SowatchWebGatewaysNearlyFull
        expr: >
          sum(sowatch_web_gateway_connections)
          > sum(sowatch_web_gateway_max_connections) - max(sowatch_web_gateway_max_connections)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The other web gateways could not take the browsers of one that fails."
      - alert: SowatchWebGatewayReachesNoTracker
        expr: >
          sowatch_web_gateway_trackers_reachable == 0
          or (rate(sowatch_web_gateway_datagrams_total{outcome="to_browser"}[2m]) == 0
            and ignoring (outcome) rate(sowatch_web_gateway_datagrams_total{outcome="to_tracker"}[2m]) > 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The trackers do not answer {{ $labels.instance }}."
      - alert: SowatchWebGatewayCredentialExpiring
        expr: sowatch_web_gateway_credential_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will refuse browsers when its credential expires. Replace its credential_file."
  - name: sowatch-certificates
    rules:
      - record: sowatch:certificate_validity:days
        expr: >
          ((sowatch_tracker_certificate_expiry_timestamp_seconds
            or sowatch_server_certificate_expiry_timestamp_seconds
            or sowatch_web_gateway_certificate_expiry_timestamp_seconds
            or sowatch_account_certificate_expiry_timestamp_seconds) - time()) / 86400
      - alert: SowatchCertificateExpiring
        expr: sowatch:certificate_validity:days < 30
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.listener }} certificate of {{ $labels.instance }} expires within 30 days."
      - alert: SowatchCertificateAboutToExpire
        expr: sowatch:certificate_validity:days < 3
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.listener }} certificate of {{ $labels.instance }} expires within 3 days."
