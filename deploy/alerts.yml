# Prometheus alert rules for nodes that are scraped under the job name `kestrel`.
# "Watch it" in docs/operations.md says how to find the cause.
groups:
  - name: kestrel-health
    rules:
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The node does not answer." }
      - alert: KestrelNotReady
        expr: kestrel_ready == 0 unless kestrel_current == 1
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "The node lacks its root, its epoch or its engine's word. /ready and the log say which." }
      - alert: KestrelNotCurrent
        expr: kestrel_current == 0 and kestrel_ready == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The node's root is old: the chain has halted, or has left the node and its engine behind." }
      - alert: KestrelCutOff
        # A follower polls no upstream that it has never reached.
        expr: avg_over_time(kestrel_unanswered_polls[1m]) >= 7 or (kestrel_feed_depth == -1 and kestrel_upstreams_answering == 0)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Hardly any peer answers this node. Look at its link, firewall and clock, and see `kestrel peers`." }
      - alert: KestrelDemoted
        # A node sees the reports only when it leads. Between its slots, it can only see that leaders pass it over.
        expr: >
          (kestrel_demoted == 1 and kestrel_demotions_age_seconds < 60)
          or rate(kestrel_waves_passed_over_total[2m]) > rate(kestrel_waves_with_duty_total[2m])
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "Leaders keep giving this node no relay duty: its shreds or its answers to probes do not arrive. Look at its uplink." }
      - alert: KestrelDiskFault
        expr: kestrel_disk_fault == 1
        labels: { severity: critical }
        annotations: { summary: "Writes are failing or hang, so at most final blocks can complete. Is the disk full?" }
      - alert: KestrelAwaitsSigningFloor
        expr: kestrel_awaits_signing_floor == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "This validator has had no floor since it started, so it publishes nothing. See kestrel allow-signing --help." }
      - alert: KestrelSignerFault
        expr: kestrel_signer_fault == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The signer is not connected, or has failed, so this validator publishes nothing. See kestrel status." }
      - alert: KestrelDiskFilling
        expr: kestrel_disk_filling == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The disk is nine tenths full, or will be full within three days. Grow it, or use an archive." }
      - alert: KestrelArchiveBehind
        expr: kestrel_history_local_bytes > kestrel_history_limit_bytes or kestrel_archive_fault == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The archive is slow, down, full or not the right one, so blocks pile up on the local disk. See kestrel status." }
      - alert: KestrelArchiveDamaged
        expr: increase(kestrel_archive_damaged_blocks_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "The archive has lost or changed a block. The node is asking its peers for it." }
      - alert: KestrelDamagedBlocks
        expr: increase(kestrel_disk_damaged_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "Stored blocks were damaged, and fetched again. Check the disk." }
      - alert: KestrelKeeperFails
        expr: increase(kestrel_keeper_file_failures_total[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The node cannot write its terms_dir, so it books no slots for other validators. See kestrel status." }
      - alert: KestrelRootStalled
        # A distance alone says nothing where consensus numbers its slots sparsely.
        expr: kestrel_slot - kestrel_root_slot > 150 and changes(kestrel_root_slot[2m]) == 0 and kestrel_ready == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Consensus is not moving the root, so forks pile up." }
      - alert: KestrelEquivocation
        expr: increase(kestrel_equivocations_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A leader signed two versions of a slot. See `kestrel proofs`." }
      - alert: KestrelEvidenceUnsaved
        expr: increase(kestrel_unsaved_evidence_slots_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "The disk takes no evidence, so this node may miss an equivocation. Give it room." }
      - alert: KestrelPublishFailed
        expr: increase(kestrel_failed_publishes_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "This node began a block, and could not finish it." }
      - alert: KestrelSlowSubscriber
        expr: increase(kestrel_subscribers_cut_off_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A client fell behind the node's events, and was cut off." }

  - name: kestrel-late-blocks
    rules:
      - alert: KestrelSlotsMissing
        expr: rate(kestrel_missing_slots_total[5m]) > 0.25 * rate(kestrel_complete_blocks_total[5m])
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Over a fifth of the slots end with no block here." }
      - alert: KestrelBlocksLate
        expr: rate(kestrel_late_blocks_total[5m]) > 0.01 * rate(kestrel_complete_blocks_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of blocks complete more than 1 s after their slot." }
      - alert: KestrelLossForcesRepair
        expr: rate(kestrel_repaired_blocks_total[5m]) > 0.01 * rate(kestrel_complete_blocks_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of blocks need repair: the trees lose more than parity covers." }
      - alert: KestrelRelaysDown
        expr: >
          rate(kestrel_validators_without_duty_total[30m])
          / rate(kestrel_relay_maps_total[30m])
          > 0.1 * kestrel_validators
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over a tenth of the validators do not answer this node's probes, or fail to relay." }
      - alert: KestrelSocketOverflow
        expr: rate(kestrel_socket_drops_total[5m]) > 0.001 * rate(kestrel_socket_received_packets_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The receive buffer overflows. See `kestrel doctor`." }
      - alert: KestrelSendsLost
        expr: >
          rate(kestrel_send_drops_total[5m]) + rate(kestrel_send_errors_total[5m])
          > 0.001 * rate(kestrel_socket_sent_packets_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Packets do not leave: the link is full, or a route or firewall refuses them." }
      - alert: KestrelEpochsEnding
        expr: min_over_time(kestrel_epochs_ending[1m]) == 1
        labels: { severity: warning }
        annotations: { summary: "The node's epochs are running out. Give it the next, or extend the last, with `kestrel add-epoch`." }
      - alert: KestrelOverloaded
        # The gauge goes by the latest eight slots, so it comes and goes on a node that is at its limit.
        expr: avg_over_time(kestrel_overloaded[5m]) > 0.25
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The node cannot take the stream of blocks. If all nodes say so, leaders must make smaller blocks." }
      - alert: KestrelSlowLink
        expr: kestrel_slow_link == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The link seems to carry under half of what is expected of it. The log has the rate." }
      - alert: KestrelNarrowPath
        expr: kestrel_narrow_paths > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A path has an MTU under 1,280, and loses shreds. `kestrel status` says whose MTU to raise." }
      - alert: KestrelDiskSlow
        expr: histogram_quantile(0.99, rate(kestrel_disk_sync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Syncs take over 100 ms, and every block waits for one." }
      - alert: KestrelClockWrong
        expr: increase(kestrel_clock_steps_total[30m]) > 0 or rate(kestrel_packets_total{outcome="early"}[5m]) > 10
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The clock has stepped, or is behind the leaders' clocks." }
