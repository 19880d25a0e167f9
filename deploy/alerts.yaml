# Prometheus alert rules for controllers scraped as job "gridpact". docs/monitoring.md explains them.
# Rules about the whole cluster aggregate by job, so that one cause raises one alert.
groups:
  - name: gridpact-cluster
    rules:
      - alert: GridpactAllControllersDown
        expr: max by (job) (up{job="gridpact"}) == 0 or absent(up{job="gridpact"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller answers scrapes, so no other alert can fire."
      - alert: GridpactClusterDisarmed
        expr: avg by (job) (gridpact_armed) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Half or more of the controllers cannot apply a new setpoint. gridpact status gives the reason. If too many sites are missing, gridpact config mass-loss continue acts without them."
      - alert: GridpactConflictingDecision
        expr: max by (job) (max_over_time(gridpact_conflicting_decisions_total[1d])) > 0
        labels: {severity: critical}
        annotations:
          summary: "One slot has two outcomes. Keep the data directories and the logs as evidence."
      - alert: GridpactDuplicateID
        expr: max by (job) (gridpact_host_problem{kind="duplicate_id"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Two processes send with one controller id. gridpact status gives their addresses."
      - alert: GridpactCommitteeEroded
        expr: max by (job) (gridpact_absent_acceptors / gridpact_acceptors and gridpact_live == 1) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the acceptors are absent. Decisions stop above 50%."
      - alert: GridpactStride
        expr: max by (job) (gridpact_stride_slots) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Slots are refused, because the links, disks or hosts cannot carry four a second. gridpact status gives the reason."
      - alert: GridpactNoDecisions
        expr: min by (job) (gridpact_slot - gridpact_newest_decided_slot) > 8 unless max by (job) (gridpact_output_valid) == 1
        labels: {severity: critical}
        annotations:
          summary: No controller has decided a slot for 2 s. Outputs are held and invalid.
      - alert: GridpactFaultLimitExceeded
        expr: quantile by (job) (0.5, gridpact_unlisted_controllers - gridpact_max_faults) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: More controllers are unlisted than max_faults. Slots can be late or refused.
      # A cluster that runs on orders, or on occasional writes, refuses nearly all slots. 1,200 slots are five minutes.
      - alert: GridpactNoProposals
        expr: >
          sum by (job) (increase(gridpact_events_total{type="refused"}[2m])) > 0
          and sum by (job) (increase(gridpact_events_total{type="decided"}[2m])) == 0
          and max by (job) (increase(gridpact_events_total{type="decided"}[1d])) > 1200
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Every slot is refused, because proposals of too few sites reach the coordinators. gridpact status shows what keeps the output.
      - alert: GridpactLateDecisions
        expr: >
          sum by (job) (rate(gridpact_decision_latency_seconds_bucket{le="0.15"}[10m]))
          / sum by (job) (rate(gridpact_decision_latency_seconds_count[10m])) < 0.999
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 0.1% of the controllers' decisions take longer than 150 ms.
  # A fenced controller knows only the state from before its absence, so rules about that state require gridpact_live.
  - name: gridpact-event
    rules:
      # A fenced site keeps its share shed. With a feeder table, the live controllers report its open feeders as stranded instead.
      - alert: GridpactLoadShed
        expr: >-
          max by (job) ((gridpact_output_total_watts or gridpact_output_watts)
          unless (gridpact_live == 0 and on (job) (gridpact_feeders_shed_watts and gridpact_live == 1))) > 0
        labels: {severity: critical}
        annotations:
          summary: "Load is being shed: the output is {{ $value | humanize }}W."
      - alert: GridpactRequestNotServed
        expr: gridpact_request_unserved_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} asks for more than the output. It lacks confirmation, or the cluster cannot act."
      - alert: GridpactSharesNotTaken
        expr: max by (job) (gridpact_untaken_watts + gridpact_unconfirmed_watts and gridpact_live == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "Absent sites may not shed {{ $value | humanize }}W of the output. No other site takes their shares."
      - alert: GridpactGroupLoadMissing
        expr: max by (job, group) (gridpact_group_missing_watts) > 0
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} may shed {{ $value | humanize }}W less than its level."
      - alert: GridpactShortfall
        expr: max by (job) (gridpact_shortfall_watts and gridpact_live == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "The output exceeds the total sheddable load by {{ $value | humanize }}W."
      - alert: GridpactLoadStillShed
        expr: max by (job) (gridpact_stranded_watts and gridpact_live == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "Absent sites may still shed {{ $value | humanize }}W that the output has restored. gridpact status names them."
      - alert: GridpactFeederShortfall
        expr: max by (job) (gridpact_feeders_shortfall_watts and gridpact_live == 1) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Confirmed breakers shed {{ $value | humanize }}W less than the output."
      # Earlier releases do not export gridpact_feeders_closing_watts.
      - alert: GridpactFeedersStranded
        expr: >-
          max by (job) ((gridpact_feeders_stranded_watts - gridpact_feeders_closing_watts or gridpact_feeders_stranded_watts)
          and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }}W may be off without an order or a confirmation. gridpact fleet --feeders names the sites."
      - alert: GridpactFeedersUnverified
        expr: max by (job) (gridpact_feeders_unverified_watts and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Breakers with {{ $value | humanize }}W of the shed load have no current report."
      - alert: GridpactSitesInoperable
        expr: max by (job) (gridpact_feeders_inoperable_sites and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} live sites would move no breaker. gridpact order 1 --test names them."
      - alert: GridpactFeederTotalsStale
        expr: min by (job) (gridpact_feeders_age_seconds and gridpact_live == 1) > 10
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "No slot has had the reports of all listed sites for over 10 s, so failed breakers are not replaced."
      - alert: GridpactBreakersFailed
        expr: max by (job) (gridpact_feeders_failed and gridpact_live == 1) > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} selected breakers have not opened. gridpact fleet --feeders shows them as unconfirmed."
      - alert: GridpactRotationBlocked
        expr: max by (job) (gridpact_feeders_rotation_blocked and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Unconfirmed breakers have stopped the rotation."
      - alert: GridpactFeederLoadImplausible
        expr: max by (job) (gridpact_feeders_load_implausible and gridpact_live == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The feeders' meters show less than 40% or more than 150% of their nominal load."
      - alert: GridpactHoldOfAbsentSite
        expr: max by (job) (gridpact_absent_site_hold_watts and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A site that is down or cut off holds the output up. gridpact status names it."
      - alert: GridpactRestorationPrevented
        expr: max by (job) (gridpact_absent_groups and gridpact_live == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The bound of an absent or restarted site keeps load shed. gridpact status names it, and release --absent ends it."
      - alert: GridpactBlockLeftOn
        expr: max by (job) (gridpact_blocked_controllers and gridpact_live == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A site's proposals have been blocked for an hour. gridpact status names it."
      - alert: GridpactMaintenanceLeftOn
        expr: >-
          max by (job) (gridpact_maintenance + gridpact_maintenance_controllers * gridpact_live
          or last_over_time(gridpact_maintenance[1d]) and on (job, instance) up == 0) > 0
        for: 8h
        labels: {severity: warning}
        annotations:
          summary: "Sites have been in maintenance for 8 hours, with invalid outputs. gridpact status names them."
      - alert: GridpactShadowModeLeftOn
        expr: max by (job) (gridpact_shadow_mode) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Shadow mode has been on for an hour. Equipment sees 0 kW, so no load would be shed."
  - name: gridpact-controller
    rules:
      # A controller can stop before a scrape has seen its maintenance, so the live controllers' view counts too.
      - alert: GridpactControllerDown
        expr: >-
          up{job="gridpact"} == 0 unless on (job, instance) last_over_time(gridpact_maintenance[1d]) == 1
          unless on (job, instance) (last_over_time(gridpact_controller_info[1d])
          and on (job, controller_id) (gridpact_controller_in_maintenance and on (job, instance) gridpact_live == 1))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: GridpactControllerFenced
        expr: gridpact_live == 0 unless gridpact_maintenance == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is fenced. gridpact status gives the reason."
      - alert: GridpactControllerNotVoting
        expr: gridpact_voting_problem == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote or cannot use its disk. gridpact status gives the reason."
      - alert: GridpactOutputInvalid
        expr: avg_over_time(gridpact_output_valid[5m]) < 0.5 * avg_over_time(gridpact_live[5m]) and gridpact_live == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is live, but its output is mostly invalid."
      - alert: GridpactCertificateExpiring
        expr: gridpact_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} expires within 14 days. Clients then cannot propose."
      - alert: GridpactCertificateExpiring
        expr: gridpact_iec104_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical}
        annotations:
          summary: "A certificate in --iec104-tls-{{ $labels.file }} of {{ $labels.instance }} expires within 14 days. Masters then cannot connect."
      - alert: GridpactCertificateExpiring
        expr: gridpact_dnp3_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical, interface: dnp3}
        annotations:
          summary: "A certificate in --dnp3-tls-{{ $labels.file }} of {{ $labels.instance }} expires within 14 days. Masters then cannot connect."
      - alert: GridpactFieldbusNotListening
        expr: gridpact_fieldbus_listening == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot bind the address in --{{ $labels.interface }}-listen. Its log has the cause."
      - alert: GridpactGooseNotSending
        expr: gridpact_goose_sending == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot send on --goose-interface, so its relays get no commands. Its log has the cause."
      - alert: GridpactReloadFailed
        expr: gridpact_api_reload_failed == 1 or gridpact_iec104_reload_failed == 1 or gridpact_dnp3_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an unusable certificate, CRL or token file, and would not start again."
      - alert: GridpactHostProblem
        expr: gridpact_host_problem{kind!="duplicate_id"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the host problem {{ $labels.kind }}. gridpact status gives the remedy."
      - alert: GridpactForgedDatagrams
        expr: rate(gridpact_dropped_datagrams_total{reason="forged"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives datagrams with another key or configuration."
      - alert: GridpactLinkBudgetExhausted
        expr: rate(gridpact_throttled_datagrams_total[5m]) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} withholds datagrams to stay within link.budget_per_slot."
      # Replace 1e9 by the bytes of your plan, less the link's other traffic.
      - alert: GridpactDataPlanWillBeExceeded
        expr: gridpact_link_projected_month_bytes > 1e9 and gridpact_link_metered == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will use {{ $value | humanize }}B on its metered link this month."
