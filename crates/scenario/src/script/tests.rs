use super::*;
use crate::scenario::{EquivocationStyle, FaultKind};

fn script(text: &str) -> Script {
    let text = format!("slots = 40\nblocks.size = '2kB'\n{text}");
    Script::new(Scenario::parse(&text).unwrap(), 2).unwrap()
}

fn chain_slots(script: &Script) -> Vec<u64> {
    script.chain.iter().map(|block| block.slot.0).collect()
}

#[test]
fn one_seed_gives_one_plan_and_another_seed_another() {
    assert_eq!(script("seed = 1\n[[fault]]"), script("seed = 1\n[[fault]]"));
    let (one, two) = (script("seed = 1\n[[fault]]"), script("seed = 2\n[[fault]]"));
    assert_ne!(one.faults, two.faults);
    assert_ne!(one.slots[0].versions[0].digest, two.slots[0].versions[0].digest);
    assert!(!one.is_same_run(&two));
}

#[test]
fn sparse_numbering_changes_the_slots_numbers_and_not_their_times() {
    let rest = "[[epoch]]\nfirst_slot = 9\n[[fault]]\nkind = 'truncate'\nuntil_slot = 3";
    let [dense, sparse] =
        [false, true].map(|it| script(&format!("consensus.sparse = {it}\n{rest}")));
    assert_eq!(chain_slots(&sparse), Vec::from_iter((3..40).map(|height| height << 16)));
    assert_eq!(sparse.epochs[0].last_slot, Some(Slot((9 << 16) - 1)));
    assert_eq!((sparse.slot(Slot(1)), sparse.slot_at(SECOND)), (None, Slot(2 << 16)));
    let times = |script: &Script| Vec::from_iter(script.roots.iter().map(|&(at, _)| at));
    assert_eq!(times(&sparse), times(&dense));
}

#[test]
fn a_leaders_cheat_can_be_limited_to_the_slots_of_the_sybils() {
    let script = script(
        "validators = { count = 20, sybils = 2, sybil_stake = 0.3 }
        fault = [{ kind = 'trickle', pick = 'sybils' }]",
    );
    assert!(script.slots.iter().all(|slot| slot.cheat.is_some() == (slot.leader >= 18)));
    assert!(script.slots.iter().any(|slot| slot.cheat.is_some()));
    assert_eq!(Scenario::parse(&script.scenario.to_toml().unwrap()).unwrap(), script.scenario);
}

#[test]
fn the_nearest_nodes_stand_with_most_of_the_stake_and_sybils_may_be_listed_with_none() {
    let script = script(
        "validators = { count = 20, stake = 'equal', sybils = 2, sybils_follow = true }
        network.sites = ['Tokyo', 'Paris', 'Tokyo']
        fault = [{ kind = 'mute', pick = 'nearest', count = 20 }]",
    );
    assert_eq!(script.offline_epoch(0).validators.iter().filter(|it| it.stake == 0).count(), 2);
    let three_hosts = Script::new(script.scenario.set("fault.0.count=9").unwrap(), 3).unwrap();
    assert!(three_hosts.faults[0].nodes.iter().all(|node| node % 3 != 1));
}

#[test]
fn without_faults_every_block_is_rooted_a_few_slots_after_its_own() {
    let script = script("");
    assert_eq!(chain_slots(&script), Vec::from_iter(0..40));
    assert_eq!(script.root_at(script.time_of(4.9), Lane(0)), None);
    assert_eq!(script.root_at(script.time_of(5.0), Lane(0)), Some(script.chain[0]));
    assert_eq!(script.root_at(script.earliest_end(), Lane(0)), Some(script.chain[39]));
}

#[test]
fn a_stream_is_fed_evenly_and_ends_with_the_slot() {
    let mut script = script("");
    for len in [0, 1, 65_536, 8_000_000] {
        script.slots[1].len = len;
        let pieces = Vec::from_iter(script.feed(&script.slots[1]));
        assert_eq!(pieces.iter().map(|(_, piece)| piece.len()).sum::<usize>(), len);
        assert_eq!(pieces.last().unwrap().0, 800_000);
        assert!(pieces.iter().all(|(at, piece)| (*at >= 600_000) == (piece.end >= len / 2)));
    }
}

#[test]
fn picks_pass_over_faulty_nodes_and_spare_the_leader_in_flight() {
    let script = script(
        "[[fault]]\nfrom_slot = 3.5\nshare = 1.0\n[[fault]]\nkind = 'cut'\npick = 'top-stake'",
    );
    assert_eq!((script.faults[0].kind, &script.faults[0].nodes), (FaultKind::Cut {}, &vec![0, 1]));
    let spared = |node: &usize| *node < 2 || *node == script.slots[3].leader;
    assert_eq!(script.faults[1].nodes, Vec::from_iter((0..20).filter(|node| !spared(node))));
}

#[test]
fn a_pick_by_stake_comes_near_its_share_without_passing_it() {
    let script = script("validators.count = 200\n[[fault]]\nkind = 'withhold'\nstake = 0.3");
    let stake: u64 =
        script.faults[0].nodes.iter().map(|&node| script.world.nodes[node].stake).sum();
    assert!((0.299..=0.3).contains(&(stake as f64 / script.world.total_stake() as f64)));
}

#[test]
fn consensus_skips_a_leader_that_is_faulty_about_to_be_or_just_back() {
    for kind in ["crash", "pause", "cut", "partition", "disk-full", "slow", "withhold"] {
        let fault = "pick = 'nodes:0'\nfrom_slot = 14\nuntil_slot = 20";
        let script = script(&format!("[[fault]]\nkind = '{kind}'\n{fault}"));
        for slot in &script.slots {
            let doubtful = slot.leader == 0 && (6..28).contains(&slot.slot.0);
            let sure = slot.leader != 0 || !(6..31).contains(&slot.slot.0);
            let rooted = script.on_chain(slot.block());
            assert!(if rooted { !doubtful } else { !sure }, "{kind}, slot {}", slot.slot);
        }
    }
}

#[test]
fn an_external_fault_is_kept_clear_of_by_its_margin_and_never_applied() {
    let fault = "pick = 'hosts:0'\nfrom_slot = 30\nexternal = true\nmargin_ms = 4000";
    let script = script(&format!("[[fault]]\n{fault}"));
    for slot in &script.slots {
        assert_eq!(script.on_chain(slot.block()), slot.leader % 2 == 1 || slot.slot.0 < 12);
    }
    assert!(script.agenda(0).iter().all(|(_, cue)| !matches!(cue, Cue::BeginFault(_))));
}

#[test]
fn nothing_is_rooted_that_every_node_will_lose() {
    let script = script("[[fault]]\nshare = 1.0\nfrom_slot = 15\nuntil_slot = 16\ndisk = 'empty'");
    assert!(chain_slots(&script).iter().all(|&slot| slot > 16));
    assert!(!script.chain.is_empty());
}

#[test]
fn nothing_is_rooted_whose_only_holders_stay_away_past_the_end() {
    let script = script(
        "fault = [{ kind = 'cut', pick = 'nodes:19', until_slot = 45 },
                  { kind = 'pause', pick = 'nodes:0-18', from_slot = 30, until_slot = 500 }]",
    );
    assert_eq!(script.chain, []);
}

#[test]
fn broken_blocks_are_never_built_on_and_the_finalized_version_is() {
    let script = script(
        "fault = [{ kind = 'bad-code', from_slot = 1, until_slot = 2 },
                  { kind = 'truncate', from_slot = 2, until_slot = 3 },
                  { kind = 'equivocate', from_slot = 3, until_slot = 4, how = 'tail', finalize = 'last' }]",
    );
    assert_eq!(chain_slots(&script)[..3], [0, 3, 4]);
    let slot = &script.slots[3];
    assert_eq!(slot.equivocation(), Some(EquivocationStyle::Tail));
    assert_eq!(script.slots[4].parent, Some(slot.versions[1].block));
    let (first, second) = (script.contents(slot, 0), script.contents(slot, 1));
    assert_eq!(first[..1990], second[..1990]);
    assert_ne!(first, second);
}

#[test]
fn forks_compete_while_the_root_stands_still() {
    let script = script("[[fault]]\nkind = 'fork'\nfrom_slot = 10\nuntil_slot = 17\nforks = 5");
    let parents: Vec<_> = script.slots[10..18].iter().map(|s| s.parent.unwrap().slot.0).collect();
    assert_eq!(parents, [9, 9, 9, 9, 9, 10, 11, 16]);
    assert_eq!(chain_slots(&script)[9..13], [9, 11, 16, 17]);
    assert_eq!(
        script.root_at(script.time_of(20.9), Lane(0)),
        script.root_at(script.time_of(10.0), Lane(0))
    );
}

#[test]
fn the_root_reaches_the_tip_even_if_forks_last_to_the_end() {
    for trail in [0, 1, 4] {
        let script = script(&format!("blocks.finalize_after = {trail}\n[[fault]]\nkind = 'fork'"));
        assert_eq!(script.root_at(script.earliest_end(), Lane(0)), Some(script.slots[39].block()));
    }
}

#[test]
fn a_paused_node_gets_no_calls_and_is_told_the_root_when_it_wakes() {
    let script =
        script("[[fault]]\nkind = 'pause'\npick = 'nodes:0'\nfrom_slot = 8\nuntil_slot = 20.5");
    let (from, until) = (script.time_of(8.0), script.time_of(20.5));
    let mut cues = script.agenda(0);
    cues.retain(|(at, _)| (from..=until).contains(at));
    let root = Cue::SetRoot(until);
    assert_eq!(cues, [(from, Cue::BeginFault(0)), (until, Cue::EndFault(0)), (until, root)]);
}

#[test]
fn only_honest_nodes_that_are_up_at_the_end_must_catch_up() {
    let script = script(
        "fault = [{ kind = 'cut', pick = 'nodes:1' }, { kind = 'garble', pick = 'nodes:2' },
                  { kind = 'cut', pick = 'nodes:3', until_slot = 60 },
                  { kind = 'cut', pick = 'nodes:0', from_slot = 70 }]",
    );
    assert_eq!([0, 1, 2, 3].map(|node| script.must_catch_up(node)), [true, false, false, true]);
    assert!(script.earliest_end() > script.time_of(60.0));
}

#[test]
fn no_leader_is_asked_to_publish_before_its_slot_by_either_clock() {
    let script = script("network.clock_skew_ms = 100");
    for slot in &script.slots {
        let (start, at) = (script.span_of(slot.slot).from, script.publish_at(slot));
        assert_eq!(start, at.min(at + script.world.nodes[slot.leader].clock_skew));
    }
}

#[test]
fn the_root_passes_a_skipped_block_only_once_it_has_had_time_to_arrive() {
    let script = script("blocks.finalize_after = 0\n[[fault]]\npick = 'nodes:0'\nfrom_slot = 20");
    let skipped = Vec::from_iter(script.slots.iter().filter(|slot| !script.on_chain(slot.block())));
    assert!(!skipped.is_empty());
    for slot in skipped {
        let root = script.root_at(script.last_byte_at(slot) + ON_TIME - 1, Lane(0));
        assert!(root.is_none_or(|root| root.slot < slot.slot));
    }
    assert_eq!(script.root_at(script.earliest_end(), Lane(0)), script.chain.last().copied());
}

#[test]
fn consensus_skips_a_restarted_leader_that_has_nobody_to_catch_up_with() {
    let script = script(
        "fault = [{ pick = 'nodes:0', until_slot = 1 }, { kind = 'cut', pick = 'nodes:2-19' }]",
    );
    assert!(script.slots[20..].iter().any(|slot| slot.leader == 0));
    assert!(script.slots.iter().all(|slot| slot.leader != 0 || !script.on_chain(slot.block())));
}

#[test]
fn a_victim_is_honest_even_if_every_node_is_touched_sooner_or_later() {
    let script = script(
        "fault = [{ kind = 'garble', pick = 'nodes:0-17' }, { from_slot = 12, share = 1.0 },
                  { kind = 'equivocate', how = 'victim', until_slot = 3 }]",
    );
    for slot in &script.slots[..3] {
        assert!(matches!(slot.cheat, Some(Cheat::Equivocate { victim: 18 | 19, .. })));
    }
}

#[test]
fn a_block_that_is_split_is_lengthened_only_if_a_version_might_reach_nobody() {
    for (trouble, len) in [("", 2_000), ("[[fault]]\nkind = 'cut'", 131_072)] {
        let script = script(&format!("[[fault]]\nkind = 'equivocate'\nuntil_slot = 1\n{trouble}"));
        assert_eq!((script.slots[0].len, script.slots[1].len), (len, 2_000));
    }
}

#[test]
fn consensus_relies_on_a_restarted_leader_that_caught_up_before_its_peers_were_troubled() {
    let script = script(
        "fault = [{ pick = 'nodes:0', until_slot = 1 },
                  { kind = 'slow', pick = 'nodes:2-19', from_slot = 12 }]",
    );
    let led = Vec::from_iter(script.slots[20..].iter().filter(|slot| slot.leader == 0));
    assert!(!led.is_empty() && led.iter().all(|slot| script.on_chain(slot.block())));
}

const TWO_EPOCHS: &str = "epoch = [{ first_slot = 10, join = 2, leave = 3, shuffle_stakes = true },
                                   { first_slot = 25, join = 1 }]\n";

#[test]
fn only_an_epochs_members_lead_its_slots_and_joiners_keep_their_numbers_as_indices() {
    let script = script(TWO_EPOCHS);
    assert_eq!(Vec::from_iter(script.epochs.iter().map(|it| it.members().count())), [17, 16, 17]);
    for slot in &script.slots {
        assert!(script.epochs[script.epoch_number(slot.slot)].stakes[slot.leader] > 0);
    }
    let keys = Vec::from_iter((0..20).map(|node| script.test_key(node).public()));
    assert_eq!(script.offline_cluster(0).unwrap().keys(), keys);
    assert_eq!((0..20).filter(|&node| script.must_catch_up(node)).count(), 17);
}

#[test]
fn an_epoch_is_given_three_seconds_ahead_unless_a_fault_keeps_it_back() {
    let script = script(&format!(
        "{TWO_EPOCHS}fault = [{{ kind = 'late-epoch', pick = 'nodes:1', until_slot = 30 }}]"
    ));
    let given = |node| {
        let mut agenda = script.agenda(node);
        agenda.retain(|(at, cue)| matches!(cue, Cue::AddEpochs(_)) && *at < script.deadline());
        agenda
    };
    assert_eq!(given(0), [(SECOND, Cue::AddEpochs(1)), (7 * SECOND, Cue::AddEpochs(2))]);
    assert_eq!(given(1), [(12 * SECOND, Cue::AddEpochs(2))]);
}

#[test]
fn a_node_that_is_left_alone_must_still_end_ready() {
    let alone = "validators = { count = 4, stake = 'zipf:4' }\nfault = [{ pick = 'nodes:1-3' }]";
    assert_eq!(script(alone).must_end_ready(), [0]);
    assert_eq!(script(&alone.replace("1-3", "2-3")).must_end_ready(), [0, 1]);
}

#[test]
fn a_restarted_node_must_end_ready_even_if_a_third_of_the_stake_that_answers_it_serves_no_block() {
    // Node 0 has 66% of the stake, and the others 17%, 7%, 4%, 3%, 2% and 1%.
    let text = "validators = { count = 7, stake = 'zipf:2' }
        fault = [{ pick = 'nodes:0', until_slot = 2 }, { kind = 'withhold', pick = 'nodes:1-2' }]";
    for kind in ["withhold", "garble", "mute", "stall", "complain", "replay", "flood"] {
        assert_eq!(script(&text.replace("withhold", kind)).must_end_ready(), [0, 3, 4, 5, 6]);
    }
}

#[test]
fn a_bare_majority_that_has_all_restarted_is_not_relied_on_to_lead() {
    let script = |down: &str| {
        script(&format!(
            "validators.stake = 'equal'
             fault = [{{ pick = 'nodes:{down}' }}, {{ share = 1.0, from_slot = 10, until_slot = 11 }}]"
        ))
    };
    assert!(chain_slots(&script("0-6")).iter().all(|&slot| slot < 10));
    assert!(chain_slots(&script("0-5")).iter().any(|&slot| slot > 10));
}

#[test]
fn a_leader_is_not_relied_on_if_those_who_could_vouch_for_it_were_isolated_while_it_was_down() {
    let leads_again = |down: &str| {
        let script = script(&format!(
            "validators = {{ count = 8, stake = 'equal' }}
             fault = [{{ pick = 'nodes:0', until_slot = 10 }}, {{ pick = 'nodes:1-3', {down} }}]"
        ));
        script.chain.iter().any(|block| script.slot(block.slot).unwrap().leader == 0)
    };
    assert!(!leads_again("from_slot = 0"));
    assert!(leads_again("from_slot = 13"));
}

#[test]
fn a_restarted_leader_is_relied_on_although_each_root_is_replaced_before_its_block_can_arrive() {
    let leads_again = |latency: &str, finalize_after: u64| {
        let script = script(&format!(
            "validators = {{ count = 4, stake = 'equal' }}
             blocks.finalize_after = {finalize_after}
             network.latency = '{latency}'
             fault = [{{ pick = 'nodes:0', until_slot = 10 }}]"
        ));
        script.chain.iter().any(|block| script.slot(block.slot).unwrap().leader == 0)
    };
    assert!(leads_again("150ms", 0));
    assert!(leads_again("150ms", 1));
    assert!(leads_again("130ms", 0));
}

#[test]
fn only_the_equivocations_that_a_leader_has_missed_give_it_longer_to_recover() {
    let doubted = |cheats: &str| {
        let script = script(&format!(
            "validators = {{ count = 4, stake = 'equal' }}
             fault = [{{ pick = 'nodes:0', until_slot = 2 }}, {{ kind = 'equivocate', {cheats} }}]"
        ));
        let its_own = script.slots.iter().filter(|slot| slot.leader == 0);
        its_own.filter(|slot| !script.has_leader_recovered(slot)).count()
    };
    let least = doubted("from_slot = 39");
    assert!(doubted("until_slot = 12") > least);
    assert_eq!(doubted("from_slot = 14"), least);
}

#[test]
fn an_equivocations_victim_is_a_node_that_has_just_restarted_rather_than_one_that_is_down() {
    let script = script(
        "validators = { count = 4, stake = 'equal' }
         fault = [
             { pick = 'nodes:0-2', from_slot = 5, until_slot = 9.5 },
             { pick = 'nodes:3', from_slot = 6 },
             { kind = 'equivocate', how = 'victim', from_slot = 10, until_slot = 11 },
         ]",
    );
    assert!(matches!(script.slots[10].cheat, Some(Cheat::Equivocate { victim: 0..=2, .. })));
}

const SYBILS: &str = "validators = { count = 40, sybils = 10, sybil_stake = 0.05 }\n";

#[test]
fn a_sybil_pick_takes_every_sybil_even_after_a_random_crash() {
    let faults =
        "[[fault]]\nshare = 0.5\n[[fault]]\nkind = 'withhold'\nfrom_slot = 3\npick = 'sybils'";
    let script = script(&format!("{SYBILS}{faults}"));
    assert_eq!(script.faults[0].nodes.len(), 20);
    assert_eq!(script.faults[1].nodes, Vec::from_iter(30..40));
    assert_eq!(script.offline_epoch(0).validators[39].link_mbit, u32::MAX);
}

#[test]
fn a_top_stake_pick_takes_a_sybil_that_has_most_stake() {
    let sybil = "validators = { sybils = 1, sybil_stake = 0.6 }";
    let script = script(&format!("{sybil}\n[[fault]]\npick = 'top-stake'\ncount = 1"));
    assert_eq!(script.faults[0].nodes, [19]);
}

#[test]
fn a_sybil_pick_needs_sybils() {
    let error = Script::new(Scenario::parse("[[fault]]\npick = 'sybils'").unwrap(), 1).unwrap_err();
    assert!(error.to_string().contains("validators.sybils"), "{error}");
}

#[test]
fn a_hoarded_block_is_rooted_only_if_another_leader_is_sure_to_build_on_it() {
    let leaders = Vec::from_iter(script("").slots.iter().map(|slot| slot.leader));
    let hoard = |slot: usize, others: &str| {
        let until = slot + 1;
        script(&format!(
            "[[fault]]\nkind = 'hoard'\nfrom_slot = {slot}\nuntil_slot = {until}\n{others}"
        ))
    };
    let is_rooted =
        |slot: usize, others: &str| chain_slots(&hoard(slot, others)).contains(&(slot as u64));

    let slot = leaders.windows(2).position(|two| two[0] != two[1]).unwrap();
    let (script, heir) = (hoard(slot, ""), leaders[slot + 1]);
    assert_eq!(script.slots[slot].cheat, Some(Cheat::Hoard { heir }));
    assert_eq!(chain_slots(&script), Vec::from_iter(0..40));

    assert!(!is_rooted(slot, &format!("[[fault]]\npick = 'nodes:{heir}'\nfrom_slot = 39")));
    assert!(!is_rooted(slot, "[[fault]]\nkind = 'truncate'"));
    assert!(!is_rooted(leaders.windows(2).position(|two| two[0] == two[1]).unwrap(), ""));
    assert!(!is_rooted(39, ""));
}

#[test]
fn a_jammer_has_the_largest_block_and_a_large_link_that_it_does_not_declare() {
    let script =
        script("network.link_mbit = 1000\n[[fault]]\nkind = 'jam'\nfrom_slot = 2\nuntil_slot = 3");
    let (slot, jammer) = (&script.slots[2], &script.world.nodes[script.slots[2].leader]);
    assert_eq!((slot.len, jammer.link_mbit, jammer.declared_link_mbit), (8_000_000, 10_000, 1000));
    assert_eq!(script.slots[3].parent, Some(script.slots[1].block()));
}

#[test]
fn the_validator_file_has_the_declared_links_and_the_limit_on_blocks() {
    let script = script(
        "blocks.max = '50kB'
         network = { link_mbit = 500, top_link_mbit = 700, declared_link_mbit = 1000 }",
    );
    let file = script.validator_file(0, |node| script.offline_address(node));
    assert_eq!(file.max_block_bytes, 50_000);
    assert!(script.offline_epoch(0).validators.iter().all(|it| it.link_mbit == 1000));
    assert_eq!([0, 19].map(|node| script.world.nodes[node].link_mbit), [700, 500]);
}

#[test]
fn a_cheat_that_needs_a_block_beyond_the_limit_is_refused() {
    let text = "blocks = { size = '1kB', max = '50kB' }\n[[fault]]\nkind = 'truncate'";
    let error = Script::new(Scenario::parse(text).unwrap(), 1).unwrap_err();
    assert!(error.to_string().contains("`blocks.max`"), "{error}");
}

#[test]
fn each_lane_has_its_own_leader_chain_and_root() {
    let script = script(
        "lanes = { count = 4, slots_per_leader = 8 }
         fault = [{ kind = 'truncate', lanes = [1], from_slot = 10 }]",
    );
    for slot in script.slots.chunks(4) {
        assert_eq!(std::collections::BTreeSet::from_iter(slot.iter().map(|it| it.leader)).len(), 4);
    }
    assert!(script.slots[2..32].iter().step_by(4).all(|it| it.leader == script.slots[2].leader));
    assert_eq!(script.slots[4 * 20 + 2].parent, Some(script.slots[4 * 19 + 2].block()));
    assert_eq!(script.slots[4 * 20 + 1].parent, Some(script.slots[4 * 9 + 1].block()));
    let tips = script.cut_at(script.time_of(30.0)).into_iter().map(|it| it.unwrap().slot.0);
    assert_eq!(Vec::from_iter(tips), [4 * 25, 4 * 9 + 1, 4 * 25 + 2, 4 * 25 + 3]);
}

#[test]
fn skew_makes_the_lanes_uneven_and_keeps_the_mean() {
    let script = script("lanes = { count = 3, skew = 1.0 }");
    assert_eq!(Vec::from_iter(script.slots[..3].iter().map(|it| it.len)), [3273, 1636, 1091]);
}

#[test]
fn where_every_node_leads_a_fault_in_mid_slot_spares_only_the_leader_of_lane_0() {
    let script = script(
        "lanes = { count = 20, slots_per_leader = 0 }
         fault = [{ from_slot = 4.5, share = 1.0 }, { from_slot = 9, pick = 'leader' }]",
    );
    assert!(script.slots.iter().all(|it| it.leader as u64 == it.slot.0 % 20));
    assert_eq!(script.faults[0].nodes, Vec::from_iter(1..20));
    assert_eq!(script.faults[1].nodes, [0]);
}

#[test]
fn lanes_that_cannot_be_run_are_refused_by_name() {
    for (text, named) in [
        ("lanes.count = 0", "1 to 256 lanes"),
        ("lanes.count = 21", "`lanes.count` is 21, but must be from 1 to 20"),
        ("lanes.count = 20\nepoch = [{ first_slot = 5, leave = 1 }]", "`lanes.count`"),
        ("lanes.skew = -1", "`lanes.skew`"),
        ("lanes = { count = 4, skew = 1 }\nblocks.max = '1MB'", "`blocks.max`"),
        ("lanes = { count = 4, skew = 1 }\nblocks.size = '30MB'", "`lanes.skew`"),
        ("lanes.count = 4\nfault = [{ kind = 'jam', lanes = [4] }]", "`lanes` is 4"),
        ("fault = [{ kind = 'jam', lanes = [] }]", "`lanes` is an empty list"),
        ("fault = [{ kind = 'crash', lanes = [0] }]", "takes no `lanes`"),
    ] {
        let error = Scenario::parse(text).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn loads_scale_the_blocks_of_their_slots_and_lanes_and_multiply_where_they_overlap() {
    let script = script(
        "lanes.count = 2
        load = [{ times = 3, from_slot = 1, until_slot = 3 }, { times = 2000, from_slot = 2, until_slot = 4, lanes = [1] }]",
    );
    let kilobytes = Vec::from_iter(script.slots[..10].iter().map(|it| it.len / 1_000));
    assert_eq!(kilobytes, [2, 2, 6, 6, 6, 12_000, 2, 4_000, 2, 2]);
    assert_eq!(script.scenario.max_block_len(), 12_000_000);
}

#[test]
fn a_slow_fault_slows_a_node_further_than_all_nodes_are_slowed() {
    let script = script(
        "validators.cpu_share = 0.5\nfault = [{ kind = 'slow', pick = 'nodes:1', cpu_share = 0.5 }]",
    );
    assert_eq!([0, 1].map(|node| script.cpu_share(node, 0)), [0.5, 0.25]);
}

#[test]
fn a_played_chain_skips_refused_blocks_and_those_that_are_signed_too_late() {
    let planned = std::sync::Arc::new(script("blocks.client = 'heeding'"));
    let mut played = Played::new(planned.clone());
    let offer = |played: &mut Played, slot: usize| {
        let block = played.script().block_to_offer(&planned.slots[slot], 2_500);
        played.note(Deed::Offered(block));
    };
    for (slot, signed) in [(0, &[0][..]), (1, &[]), (2, &[]), (3, &[3, 2]), (4, &[])] {
        offer(&mut played, slot);
        signed.iter().for_each(|&it| played.note(Deed::Signed(Slot(it))));
    }
    played.advance_to(time::NEVER);
    played.note(Deed::Signed(Slot(4)));
    let script = played.script();
    assert_eq!(chain_slots(script), [0, 3]);
    assert_eq!((script.slots[3].parent, script.slots[3].len), (Some(script.chain[0]), 1_000));
    let moves = [(planned.roots[0].0, script.chain[0]), (planned.roots[3].0, script.chain[1])];
    assert_eq!(script.roots, moves);
}
