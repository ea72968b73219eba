# Example alerting rules for gateways that are scraped as the job "sitefs".
groups:
  - name: sitefs
    rules:
      - alert: SitefsDown
        expr: up{job="sitefs"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: SitefsSavesNotStored
        expr: sitefs_oldest_pending_age_seconds > 900
        labels: {severity: critical}
        annotations: {summary: "Only {{ $labels.instance }} has held a save for {{ $value | humanizeDuration }}"}
      - alert: SitefsCheckFails
        expr: sitefs_check_healthy == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Health check {{ $labels.check }} fails at {{ $labels.instance }}"}
      - alert: SitefsPairNeedsTakeover
        expr: sitefs_pair_needs_force == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot take over by itself; see sitefs pair status"}
      - alert: SitefsPairTookOver
        expr: increase(sitefs_pair_takeovers_total[15m]) > 0
        labels: {severity: info}
        annotations: {summary: "{{ $labels.instance }} has taken over its office"}
      - alert: SitefsSavesRefused
        expr: increase(sitefs_refused_saves_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses saves"}
      - alert: SitefsJournalFilling
        expr: sitefs_journal_bytes / sitefs_journal_max_bytes > 0.7 or sitefs_journal_live_records / sitefs_journal_max_records > 0.7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The journal of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"}
      - alert: SitefsSiteDisconnected
        expr: max by (peer) (sitefs_peer_disconnected) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.peer }} is silent"}
      - alert: SitefsChangesArriveSlowly
        expr: histogram_quantile(0.9, sum by (instance, le) (rate(sitefs_save_to_visible_seconds_bucket[10m]))) > 30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Other sites' saves take over 30 s to reach {{ $labels.instance }}"}
      - alert: SitefsNoSequencer
        expr: sitefs_feed_uses_sequencer == 0 and max_over_time(sitefs_feed_uses_sequencer[7d]) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches no sequencer, so changes take seconds"}
      - alert: SitefsClockSkew
        expr: quantile by (peer) (0.5, abs(sitefs_peer_clock_offset_seconds)) > 30
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The clock of site {{ $labels.peer }} is wrong, which misdates its versions"}
      - alert: SitefsSharedCentralModel
        expr: max(sitefs_shared_central_models) > 0
        labels: {severity: warning}
        annotations: {summary: "Two offices write one Revit central model; see sitefs status"}
      - alert: SitefsUnresolvedConflicts
        expr: max(sitefs_conflicts) > 0
        for: 1d
        labels: {severity: info}
        annotations: {summary: "{{ $value }} conflicts wait in sitefs conflicts"}
      - alert: SitefsAuditRecordsDropped
        expr: increase(sitefs_audit_dropped_records_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The audit log of {{ $labels.instance }} has a gap"}
