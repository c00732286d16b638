use std::collections::BTreeSet;

use kestrel_protocol::{Datagram, Message, Nonce, RelayMapId, Time, Uncached};
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::time::{MILLI, SECOND};
use kestrel_shred::{CodedSet, EquivocationProof, SetId};

use super::*;

mod attackers;
mod steering;

/// Five nodes and one slot of three sets, with one fault.
struct Bench {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    node: usize,
    adversary: Adversary,
}

impl Bench {
    fn new(fault: &str) -> Self {
        Self::at(fault, |script| {
            script.faults.first().map_or(script.slots[0].leader, |it| it.nodes[0])
        })
    }

    /// A test bench at the leader, whichever other nodes the faults pick.
    fn led(faults: &str) -> Self {
        Self::at(faults, |script| script.slots[0].leader)
    }

    fn at(fault: &str, node: impl Fn(&Script) -> usize) -> Self {
        Self::of(
            &format!("slots = 1\nvalidators.count = 5\nblocks.size = '300kB'\n[[fault]]\n{fault}"),
            node,
        )
    }

    /// A test bench at one node of any scenario.
    fn of(text: &str, node: impl Fn(&Script) -> usize) -> Self {
        let script = Arc::new(Script::new(Scenario::parse(text).unwrap(), 1).unwrap());
        let cluster = Arc::new(script.offline_cluster(1_000_000).unwrap());
        let node = node(&script);
        let adversary = Adversary::new(&script, &cluster, node, &Uncached, -SECOND).unwrap();
        Self { script, cluster, node, adversary }
    }

    /// A test bench at a node that does not lead, and that has a fault of this kind.
    fn bystander(kind: &str) -> Self {
        Self::new(&format!("kind = '{kind}'\nfrom_slot = 0.001\ncount = 1"))
    }

    fn sets(&self, version: usize) -> Vec<CodedSet> {
        let slot = &self.script.slots[0];
        self.script.shredder(slot).sets(&self.script.contents(slot, version)).collect()
    }

    fn peer(&self) -> usize {
        (self.node + 1) % 5
    }

    /// Has the honest node send `body` to a peer.
    fn pass(&mut self, body: Body) {
        let (to, adversary) = (self.peer(), &mut self.adversary);
        let datagram = adversary.outbox.authenticator.seal(ValidatorIndex(to as u32), body.clone());
        adversary.noises.iter_mut().for_each(|it| it.remember(to, &datagram, &mut adversary.rng));
        adversary.pass(MILLI, to, body);
    }

    fn pass_block(&mut self) {
        for shred in self.sets(self.script.slots[0].finalized).iter().flat_map(CodedSet::shreds) {
            self.pass(Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.into()));
        }
    }

    /// Every datagram that the adversary sends until `end`.
    fn sent_until(&mut self, end: Micros) -> Vec<(usize, Traffic)> {
        while self.adversary.next_deadline() <= end {
            self.adversary.tick(self.adversary.next_deadline());
        }
        let sendings =
            Vec::from_iter(std::iter::from_fn(|| self.adversary.poll_send(&self.cluster)));
        let auth = &self.adversary.outbox.authenticator;
        let sealed = sendings.into_iter().map(|(to, sending)| match sending {
            Sending::Body(it) => (to, Traffic::Datagram(auth.seal(ValidatorIndex(to as u32), it))),
            Sending::Traffic(traffic) => (to, traffic),
        });
        sealed.collect()
    }

    /// The bodies of the datagrams until `end` that pass their receiver's MAC check as coming from
    /// this node.
    fn authentic_until(&mut self, end: Micros) -> Vec<Body> {
        let key = |node| Authenticator::new(&self.cluster, self.script.test_key(node));
        let keys = Vec::from_iter((0..5).map(key));
        let sent = self.sent_until(end).into_iter().filter_map(|(to, datagram)| {
            let packet = Datagram::parse(&datagram.to_bytes()).ok()?;
            keys[to].open(&self.cluster, Time(0), &packet).map(|_| packet.frames[0].body.clone())
        });
        sent.collect()
    }

    fn shreds_until(&mut self, end: Micros) -> Vec<Shred> {
        let shred = |body| if let Body::Shred(_, shred) = body { Some(shred) } else { None };
        self.authentic_until(end).into_iter().filter_map(shred).collect()
    }
}

fn ids(shreds: &[Shred]) -> BTreeSet<SetId> {
    shreds.iter().map(|shred| shred.signed_header().id()).collect()
}

#[test]
fn an_honest_node_gets_no_wrapper() {
    let Bench { script, cluster, node, .. } = Bench::bystander("withhold");
    assert!(Adversary::new(&script, &cluster, (node + 1) % 5, &Uncached, 0).is_none());
}

#[test]
fn a_withholder_answers_probes_and_sends_no_shred() {
    let mut bench = Bench::bystander("withhold");
    bench.pass_block();
    bench.pass(Message::Alive(Nonce(1), 0, None, Default::default()).encode());
    assert_eq!(
        bench.authentic_until(SECOND),
        [Message::Alive(Nonce(1), 0, None, Default::default()).encode()]
    );
}

#[test]
fn a_garbler_seals_shreds_that_the_leader_never_made() {
    let mut bench = Bench::bystander("garble");
    bench.pass_block();
    let honest: Vec<Shred> =
        bench.sets(0).iter().flat_map(CodedSet::shreds).map(Into::into).collect();
    let sent = bench.shreds_until(SECOND);
    assert_eq!(sent.len(), honest.len());
    assert!(sent.iter().zip(&honest).all(|(sent, honest)| sent != honest));
}

#[test]
fn a_replayer_resends_at_its_rate() {
    let mut bench = Bench::new("kind = 'replay'\npps = 500\nfrom_slot = 0.0025\ncount = 1");
    bench.pass_block();
    let honest = bench.shreds_until(0);
    let replayed = bench.shreds_until(SECOND + MILLI);
    assert_eq!(replayed.len(), 500);
    assert!(replayed.iter().all(|shred| honest.contains(shred)));
}

#[test]
fn a_flood_is_authentic_only_from_an_insider() {
    let flood = |outsider| {
        Bench::new(&format!("kind = 'flood'\npps = 900\noutsider = {outsider}\ncount = 1"))
    };
    assert_eq!(flood(true).sent_until(SECOND).len(), 900);
    assert_eq!(flood(true).authentic_until(SECOND), []);
    let bodies = flood(false).authentic_until(SECOND);
    let requests = bodies.iter().filter(|body| carried_slot(body).is_none()).count();
    assert!((250..350).contains(&requests) && (250..350).contains(&(bodies.len() - requests)));
}

#[test]
fn the_shreds_of_an_outsiders_flood_cannot_be_refused_by_their_heads() {
    let mut bench = Bench::new("kind = 'flood'\npps = 900\noutsider = true\ncount = 1");
    let sent = bench.sent_until(SECOND);
    let has_valid_head = |(to, traffic): &&(usize, Traffic)| {
        let keys = Authenticator::new(&bench.cluster, bench.script.test_key(*to));
        matches!(traffic, Traffic::Datagram(it) if keys.open_head(&bench.cluster, Time(0), it).is_some())
    };
    let passed = Vec::from_iter(sent.iter().filter(has_valid_head));
    assert!((250..350).contains(&passed.len()), "{}", passed.len());
    assert!(passed.iter().all(|it| matches!(it.1.body(), Some(Body::Shred(..)))));
}

// Bug 63.
#[test]
fn a_flood_asks_each_peer_by_the_clock_that_the_honest_node_has_been_told() {
    let mut bench = Bench::new("kind = 'flood'\npps = 900\noutsider = false\ncount = 1");
    let told = 3 << 62;
    bench.pass(Message::Probe(Nonce(told), Default::default()).encode());
    let is_timely = |body: &Body| {
        let Body::Message(bytes) = body else { return false };
        matches!(Message::parse(bytes), Ok(Message::Request(it, _)) if it.0.abs_diff(told) < 1 << 30)
    };
    // A third of the flood is requests, and a quarter of those is for that peer.
    let timely = bench.authentic_until(SECOND).into_iter().filter(is_timely).count();
    assert!((50..100).contains(&timely), "{timely}");
}

#[test]
fn every_way_to_equivocate_sends_a_proof_and_says_when_it_is_done() {
    for how in ["split", "tail", "interleave", "victim", "late"] {
        for finalize in ["first", "last"] {
            let mut bench = Bench::new(&format!(
                "kind = 'equivocate'\nhow = '{how}'\nversions = 3\nfinalize = '{finalize}'"
            ));
            bench.pass_block();
            let mut sent = bench.shreds_until(SECOND);
            assert_eq!(bench.adversary.poll_cheated().is_none(), how == "late");
            sent.extend(bench.shreds_until(3 * SECOND));
            assert_eq!(bench.adversary.poll_cheated().is_some(), how == "late");

            for version in 0..3 {
                let ids = ids(&sent);
                let mut sets = bench.sets(version).into_iter();
                assert!(sets.any(|set| ids.contains(&set.header().id())), "{how} {version}");
            }
            let conflicts = |a: &Shred| {
                sent.iter().any(|b| EquivocationProof::new(a.clone(), b.clone()).is_some())
            };
            assert!(sent.iter().any(conflicts), "{how}");
        }
    }
}

#[test]
fn a_bad_code_is_one_signed_chain_with_a_set_that_cannot_be_rebuilt() {
    let mut bench = Bench::new("kind = 'bad-code'");
    let sent = bench.shreds_until(SECOND);
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(0)));
    let leader = bench.script.test_key(bench.node).public();
    let sets = Vec::from_iter(sent.chunk_by(|a, b| a.signed_header() == b.signed_header()));
    let rebuilds = |shreds: &&[Shred]| {
        let header = shreds[0].signed_header().verify_from(bench.script.cluster, &leader).unwrap();
        let shreds = shreds.iter().filter_map(|shred| header.admit(shred.clone()));
        CodedSet::rebuild(&header, &Vec::from_iter(shreds)).is_ok()
    };
    assert_eq!(Vec::from_iter(sets.iter().map(rebuilds)), [true, false, true]);
    assert!(
        sets.windows(2)
            .all(|two| EquivocationProof::new(two[0][0].clone(), two[1][0].clone()).is_none())
    );
}

#[test]
fn a_truncated_block_has_no_last_set() {
    let mut bench = Bench::new("kind = 'truncate'");
    let sent = bench.shreds_until(SECOND);
    assert_eq!(ids(&sent), BTreeSet::from([bench.sets(0)[0].header().id()]));
    assert_eq!(bench.adversary.poll_cheated(), Some(Slot(0)));
}

#[test]
fn a_tail_that_is_sent_again_is_sent_in_every_version_again() {
    let mut bench = Bench::new("kind = 'equivocate'\nhow = 'tail'");
    bench.pass_block();
    let first = bench.shreds_until(0);
    bench.pass_block();
    assert_eq!(bench.shreds_until(0), first);
}

#[test]
fn the_victim_is_sent_a_version_only_if_the_heads_that_got_it_are_mute() {
    for how in ["split", "tail", "interleave", "late"] {
        let cheat = format!("kind = 'equivocate'\nhow = '{how}'");
        let head = Bench::new(&cheat).peer();
        let soon = if how == "late" { 7 } else { 2 };
        for (kind, is_mute) in [
            ("'garble'", true),
            ("'crash'", true),
            ("'pause'", true),
            ("'partition'\none_way = true", true),
            (&format!("'pause'\nuntil_slot = {soon}"), false),
            (&format!("'partition'\none_way = true\nuntil_slot = {soon}"), false),
            ("'slow'", false),
            ("'disk-full'", false),
        ] {
            let fault = format!("[[fault]]\nkind = {kind}\npick = 'nodes:{head}'");
            let mut bench = Bench::led(&format!("{cheat}\n{fault}"));
            bench.pass_block();
            let sent = bench.sent_until(3 * SECOND);
            assert_eq!(sent.iter().any(|&(to, _)| to != head), is_mute, "{how}, {kind}");
        }
    }
}
