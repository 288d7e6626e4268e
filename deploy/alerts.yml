# Example Prometheus rules, for a scrape job named "parmix". docs/operator.md says what to do about each.
groups:
  - name: parmix
    rules:
      - alert: NodeDown
        expr: up{job="parmix"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: RoundStopped
        expr: parmix_running == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Round {{ $labels.round }} is not running on {{ $labels.instance }}. Its log says why."}

      - alert: NodeNotReady
        expr: parmix_ready == 0 unless parmix_awaiting_approvals == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is not healthy. Its /readyz says why."}

      - alert: RegisterNotReady
        expr: parmix_register_ready == 0 unless parmix_register_awaiting_approvals == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The board of register {{ $labels.register }} is not healthy on {{ $labels.instance }}. Its /readyz says why."}

      - alert: ApprovalsMissing
        expr: parmix_approvals_urgent > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Too few bodies have approved, and under an hour is left. /readyz names the others."}

      - alert: ProposalWaiting
        expr: min_over_time(parmix_proposals_waiting[1h]) > 0
        labels: {severity: warn}
        annotations: {summary: "A proposal has waited an hour for the operator of {{ $labels.instance }}. Approve or decline it: parmix rounds lists it."}

      - alert: RoundWaiting
        expr: parmix_waiting == 1 and parmix_phase > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The round cannot go on. parmix status says for whom it waits."}

      - alert: SealPutOff
        expr: parmix_seal_put_off == 1
        labels: {severity: page}
        annotations: {summary: "The servers wait for members who may be cut off, and only for a while. If they are, run parmix extend now."}

      - alert: BoardStalled
        expr: parmix_board_stalled == 1 unless parmix_awaiting_approvals == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} sees a board that cannot make blocks, so it gives no receipts."}

      - alert: BoardForked
        expr: parmix_board_forked == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} knows of a fork of register {{ $labels.register }}. Keep its folder, and tell the organiser."}

      - alert: NoNodeToSpare
        expr: parmix_absent_nodes > 0 and parmix_absent_nodes >= parmix_spare_nodes and parmix_phase < 7 unless parmix_awaiting_approvals == 1 or parmix_meeting_has_no_spare_node == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more failure will stop the board."}

      - alert: ServerBlamed
        expr: parmix_blamed_servers > 0
        labels: {severity: page}
        annotations: {summary: "A server is proved to have lied. Tell the organiser."}

      - alert: AbortRequested
        expr: parmix_abort_requests > 0 and parmix_phase < 5
        labels: {severity: page}
        annotations: {summary: "{{ $value }} servers ask to abort the round."}

      - alert: RecordRefuted
        expr: parmix_record_refuted == 1
        labels: {severity: page}
        annotations: {summary: "The record does not verify. Do not announce the result."}

      - alert: ResultLate
        expr: parmix_mixing == 1 and time() - parmix_work_due_seconds > 900
        labels: {severity: page}
        annotations: {summary: "There is no result 15 minutes after the cutoff, or after the embargo."}

      - alert: SlowReceipts
        expr: histogram_quantile(0.99, rate(parmix_receipt_seconds_bucket[5m])) > 2
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "Members wait over 2 s for receipts at {{ $labels.instance }}."}

      - alert: TurningMembersAway
        expr: rate(parmix_http_answers_total{route="/v1/submissions",status="503"}[5m]) > 1
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} sends members on to other servers."}

      - alert: ClockOff
        expr: parmix_clock_wrong == 1 or abs(parmix_clock_seconds{round=""} - timestamp(parmix_clock_seconds{round=""})) > 0.5
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from the other nodes', or from that of Prometheus."}

      - alert: TimeNotAuthenticated
        expr: parmix_time_unauthenticated{round=""} == 1
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has lost its authenticated time. parmix preflight says why."}

      - alert: OwnCallFails
        # A meeting's vote may be over before a `for` is.
        expr: parmix_own_call_failed == 1 and (min_over_time(parmix_own_call_failed[5m]) == 1 or parmix_cutoff_seconds - time() < 600)
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} gets no answer when it calls itself, and will ask to extend the vote. Its log says why."}

      - alert: LossesNotMended
        expr: parmix_has_losses == 1
        for: 1h
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} lacks a record or a secret, or does not know what it has lost. /readyz says which."}

      - alert: SecretOverdue
        expr: parmix_secret_overdue == 1
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} still has the secret of round {{ $labels.round }}. See to the record, and run parmix retire."}

      - alert: CertificateNotRenewed
        expr: time() - parmix_certificate_renewal_seconds > 86400
        for: 10m
        labels: {severity: warn}
        annotations: {summary: "The certificate of {{ $labels.instance }} should have been renewed. Its log says why not."}

      - alert: DiskFilling
        expr: parmix_disk_free_bytes < 5000 * parmix_inputs + 1e9 and parmix_phase < 4 or parmix_disk_free_bytes{round=""} < 1e9
        for: 5m
        labels: {severity: warn}
        annotations: {summary: "{{ $labels.instance }} may have too little room for the mix."}
