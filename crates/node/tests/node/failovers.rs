//! A seeded search over failovers and their faults, among hosts that never hear each other.
//!
//! After every step each host is asked to sign the last slot again and a new one, and no slot may get two blocks.
//! Whatever has happened, an operator who does what the refusals say must get a chosen spare to sign.
//! `FAILOVER_SEEDS=FIRST..END` picks other seeds.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};

use kestrel_node::{
    Error, Fencing, Node, PendingSignature, PublicKey, ScheduleKind, SecretKey, Signer, Slot, Term,
    Ticket, generate_key,
};

use crate::rig::*;

const HOSTS: usize = 3;
const STEPS: usize = 50;
const INTERRUPTIONS: usize = 8;
const BACK_UP: [(&str, &str); 2] = [("", ".backup"), (".terms", ".old-terms")];

/// The record of a signer that the hosts share. It only fences, and so would sign a slot again for the term's holder.
#[derive(Default)]
struct Fence {
    term: Option<Term>,
    floor: Slot,
}

type Report = Box<dyn Fn(Term) + Send + Sync>;

struct HostSigner {
    key: SecretKey,
    host: Option<PublicKey>,
    fence: Arc<Mutex<Fence>>,
    report: Mutex<Option<Report>>,
}

impl HostSigner {
    fn tell_term(&self) {
        let Fence { term, floor } = *self.fence.lock().unwrap();
        if let Some((term, report)) = term.zip(self.report.lock().unwrap().as_ref()) {
            report(Term { floor, ..term });
        }
    }
}

impl Signer for HostSigner {
    fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    fn sign(&self, pending: PendingSignature) {
        let mut fence = self.fence.lock().unwrap();
        if fence.term.is_none_or(|it| Some(it.holder) == self.host) {
            fence.floor = fence.floor.max(pending.request().header.slot.next());
            Signer::sign(&self.key, pending);
        }
    }

    fn begin_term(&self, claim: Term) -> Option<Fencing> {
        let mut fence = self.fence.lock().unwrap();
        let is_later = |it: Term| (it.number, it.holder != claim.holder) > (claim.number, false);
        let answer = if fence.term.is_some_and(is_later) {
            Err("overtaken".into())
        } else {
            fence.floor = fence.floor.max(claim.floor);
            let term = Term { floor: fence.floor, ..claim };
            Ok(*fence.term.insert(term))
        };
        Some(Box::pin(async { answer }))
    }

    fn report_terms(&self, report: Box<dyn Fn(Term) + Send + Sync>) {
        *self.report.lock().unwrap() = Some(report);
    }
}

struct Search {
    rig: Rig,
    fence: Option<Arc<Mutex<Fence>>>,
    spare_keys: [Option<SecretKey>; HOSTS],
    nodes: BTreeMap<usize, Node>,
    signers: BTreeMap<usize, Arc<HostSigner>>,
    /// Every ticket so far, with the spare that it is of. Any may be delivered late, or again.
    bids: Vec<(usize, Ticket)>,
    answers: Vec<(usize, Ticket)>,
    /// The host that has signed each slot.
    signed: BTreeMap<u64, usize>,
    next_slot: u64,
}

fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(
        !from.exists() || Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    );
}

impl Search {
    fn path(&self, host: usize, ending: &str) -> PathBuf {
        self.rig.folder.path().join(format!("{host}{ending}"))
    }

    async fn start(&mut self, host: usize) -> Result<(), Error> {
        let mut config = self.rig.config(host);
        config.spare_key = self.spare_keys[host].clone();
        config.public_address = Some(free_address(Ipv4Addr::LOCALHOST.into()));
        if let Some(fence) = self.fence.clone() {
            let (key, spare) =
                (config.key.clone(), config.spare_key.as_ref().map(SecretKey::public));
            let signer = Arc::new(HostSigner { key, host: spare, fence, report: None.into() });
            self.signers.insert(host, signer.clone());
            config.signer = Some(signer);
        }
        let node = Node::start(config).unwrap();
        node.set_last_root(None).await?;
        // This floor is true now, and false once another host signs.
        node.allow_signing_from(Slot(self.next_slot)).await?;
        self.nodes.insert(host, node);
        Ok(())
    }

    /// Restarts `host`, after copying each of its folders `from` one ending `to` another.
    async fn restart(&mut self, host: usize, copies: &[(&str, &str)]) -> Result<(), Error> {
        self.nodes[&host].shutdown().await;
        for (from, to) in copies {
            copy(&self.path(host, from), &self.path(host, to));
            // The guide asks for this before a first host's whole machine is restored.
            if *to == ".terms" {
                self.spare_keys[host].get_or_insert_with(generate_key);
            }
        }
        self.start(host).await
    }

    async fn bid(&mut self, spare: usize) -> Result<Ticket, Error> {
        if self.spare_keys[spare].is_none() {
            self.spare_keys[spare] = Some(generate_key());
            self.restart(spare, &[]).await?;
        }
        self.signers.get(&spare).inspect(|it| it.tell_term());
        self.nodes[&spare].bid().await.inspect(|bid| self.bids.push((spare, bid.clone())))
    }

    async fn hand_over(&mut self, old: usize, (spare, bid): &(usize, Ticket)) -> Option<Ticket> {
        let answer = self.nodes[&old].hand_over(bid).await.ok();
        answer.inspect(|it| self.answers.push((*spare, it.clone())))
    }

    /// Takes over through the signer, or else from whichever of the first `asked` hosts hands over, or else by force.
    async fn fail_over(&mut self, spare: usize, asked: usize) -> Result<(), Error> {
        let bid = (spare, self.bid(spare).await?);
        let node = self.nodes[&spare].clone();
        _ = node.take_over(&bid.1).await;
        for old in 0..asked {
            if node.status().await?.stands_by
                && let Some(answer) = self.hand_over(old, &bid).await
            {
                _ = node.take_over(&answer).await;
            }
        }
        if node.status().await?.stands_by {
            // The operator keeps the promise: no command is under way, and no other host is the validator.
            self.answers.clear();
            for other in 0..HOSTS {
                if !self.nodes[&other].status().await?.stands_by {
                    self.restart(other, &[(".none", ".terms")]).await?;
                }
            }
            println!("forces {spare}");
            node.force_take_over(&bid.1, Slot(self.next_slot)).await?;
        }
        Ok(())
    }

    /// Asks every host to sign the last slot and the next, and returns the one that has signed the next.
    async fn sign(&mut self) -> Result<Option<usize>, Error> {
        let next = self.next_slot;
        self.next_slot += 1;
        for (slot, (&host, node)) in [next - 1, next]
            .into_iter()
            .flat_map(|slot| self.nodes.iter().map(move |it| (slot, it)))
        {
            node.open_slot(Slot(slot), node.key()).await?;
            if node.publish(Slot(slot), None, generate_key().seed().to_vec()).await.is_ok() {
                assert_eq!(self.signed.insert(slot, host), None, "{host} signs slot {slot} again");
            }
        }
        Ok(self.signed.get(&next).copied())
    }

    async fn step(&mut self, random: &mut fastrand::Rng) -> Result<(), Error> {
        let (kind, host) = (random.u8(..14), random.usize(..HOSTS));
        println!("step of kind {kind} at host {host}");
        let mut recent =
            |all: &[(usize, Ticket)]| random.choice(&all[all.len().saturating_sub(4)..]).cloned();
        match (kind, recent(&self.bids), recent(&self.answers)) {
            (0, ..) => self.restart(host, &BACK_UP).await?,
            (1, ..) => self.restart(host, &[(".none", "")]).await?,
            (2, ..) => self.restart(host, &[(".backup", "")]).await?,
            (3, ..) => self.restart(host, &[(".backup", ""), (".old-terms", ".terms")]).await?,
            (4, ..) => self.restart(host, &[(".none", ""), (".none", ".terms")]).await?,
            (5, ..) => drop(self.bid(host).await?),
            (6..=8, Some(bid), _) => drop(self.hand_over(host, &bid).await),
            (9, Some((spare, ticket)), _) | (10 | 11, _, Some((spare, ticket))) => {
                _ = self.nodes[&spare].take_over(&ticket).await;
            }
            _ => {
                self.fail_over(host, HOSTS).await?;
                assert_eq!(self.sign().await?, Some(host), "the failover has not worked");
                // The backups that can do harm are those of the validator.
                if kind % 2 == 0 {
                    self.restart(host, &BACK_UP).await?;
                }
            }
        }
        self.sign().await.map(drop)
    }

    /// Loses the answer to a handover, has a host take over that may ask no other, and runs the first command again.
    async fn interrupt(&mut self, random: &mut fastrand::Rng) -> Result<(), Error> {
        let [heir, other, asked] = [(); 3].map(|()| random.usize(..HOSTS));
        println!("a handover to {heir} is interrupted, and {other} asks {asked} hosts");
        for is_repeated in [false, true] {
            let bid = (heir, self.bid(heir).await?);
            for old in 0..HOSTS {
                if let Some(answer) = self.hand_over(old, &bid).await.filter(|_| is_repeated) {
                    _ = self.nodes[&heir].take_over(&answer).await;
                }
            }
            if !is_repeated {
                self.fail_over(other, asked).await?;
                assert_eq!(self.sign().await?, Some(other), "the failover has not worked");
            }
        }
        self.sign().await.map(drop)
    }
}

fn search(has_signer: bool) {
    let seeds = std::env::var("FAILOVER_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let (mut rig, mut random) = (Rig::new(1), fastrand::Rng::with_seed(seed));
        rig.keys = vec![rig.keys[0].clone(); HOSTS];
        (rig.file.schedule, rig.file.slot_ms) = (ScheduleKind::Consensus, 60_000);
        rig.file.leaders.clear();
        let mut search = Search {
            rig,
            fence: has_signer.then(Arc::default),
            spare_keys: std::array::from_fn(|host| (host > 0).then(generate_key)),
            nodes: BTreeMap::new(),
            signers: BTreeMap::new(),
            bids: Vec::new(),
            answers: Vec::new(),
            signed: BTreeMap::new(),
            next_slot: 2,
        };
        run(async {
            for host in 0..HOSTS {
                search.start(host).await?;
            }
            for _ in 0..STEPS {
                search.step(&mut random).await?;
            }
            for _ in 0..INTERRUPTIONS {
                search.interrupt(&mut random).await?;
                search.step(&mut random).await?;
            }
            Ok(())
        });
    }
}

#[test]
fn no_order_of_handovers_and_faults_has_a_slot_signed_twice_or_leaves_no_way_to_sign() {
    search(false);
}

#[test]
fn no_order_of_takeovers_through_a_signer_and_faults_does_either() {
    search(true);
}
