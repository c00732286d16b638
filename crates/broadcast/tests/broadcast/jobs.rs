//! Signatures and rebuilding on other threads, whose results come late and in any order.

use kestrel_protocol::{Body, Counter, Event, Job, Route, Uncached, Workers};
use kestrel_shred::Shred;

use crate::net::{bytes, seed};
use crate::scene::{Scene, VICTIM};

impl Scene {
    fn with_a_worker() -> Self {
        let mut scene = Self::new();
        let workers = Workers { count: 1, at_any_load: true };
        scene.net.with(VICTIM.get(), |node, _| node.use_workers(workers));
        scene
    }

    fn take_jobs(&mut self) -> Vec<Job> {
        self.net.with(VICTIM.get(), |node, _| std::iter::from_fn(|| node.poll_job()).collect())
    }

    fn finish(&mut self, job: Job) {
        self.net.with(VICTIM.get(), |node, now| node.finish_job(now, job.run(&Uncached)));
    }

    /// Finishes the jobs that are out, and those that follow from them.
    fn finish_jobs(&mut self) {
        for job in self.take_jobs() {
            self.finish(job);
            self.finish_jobs();
        }
    }

    /// A shred of the first set with one bit of its signature changed.
    fn spoiled(&self, index: u8) -> Body {
        let shred = self.sets[0].shred(index);
        let mut bytes = shred.as_bytes().to_vec();
        let signature = shred.signed_header().signature();
        let at = bytes.windows(signature.len()).position(|it| it == signature).unwrap();
        bytes[at] ^= 1;
        Body::Shred(Route::FIRST_WAVE, Shred::parse(&bytes).unwrap())
    }
}

#[test]
fn nothing_is_relayed_or_stored_before_its_check_has_come_back() {
    let mut scene = Scene::with_a_worker();
    let checks_of_maps = scene.count(Counter::SignatureChecks);
    for number in 0..3 {
        scene.sets[number].header().shape.indices().for_each(|it| scene.send_whole(number, it));
    }
    let checks = scene.take_jobs();
    assert_eq!((checks.len(), scene.count(Counter::RelayedShreds)), (3, 0));
    checks.into_iter().rev().for_each(|job| scene.finish(job));
    assert!(scene.count(Counter::RelayedShreds) > 0 && scene.victim().disk.sets.is_empty());
    scene.finish_jobs();
    assert!(scene.holds_the_block());
    assert_eq!(scene.count(Counter::SignatureChecks) - checks_of_maps, 3);
    assert_eq!(scene.count(Counter::WorkerJobs), 6);
}

#[test]
fn shreds_that_come_during_a_rebuild_are_used_if_it_fails() {
    for send in [Scene::send_bare, Scene::send_whole] {
        let mut scene = Scene::with_a_worker();
        scene.send_whole(0, 0);
        scene.finish_jobs();
        scene.forge(0, 1);
        (2..128).for_each(|index| scene.send_bare(0, index));
        let rebuild = scene.take_jobs().pop().unwrap();
        // These fill the room in which bare shreds wait unvetted.
        (0..300).for_each(|_| scene.forge(0, 128));
        send(&mut scene, 0, 128);
        scene.finish(rebuild);
        assert_eq!(scene.count(Counter::RebuiltSets), 1);
        assert_eq!((scene.blames_the_leader(), scene.banned()), (false, vec![]));
    }
}

#[test]
fn a_garbler_is_found_although_every_shred_came_before_the_first_result() {
    let mut scene = Scene::with_a_worker();
    (0..3).for_each(|number| scene.send_all(number, Some(2)));
    scene.finish_jobs();
    assert!(scene.holds_the_block() && !scene.blames_the_leader());
    assert_eq!(scene.banned(), [2]);
}

#[test]
fn a_spoiled_signature_neither_keeps_its_set_out_nor_escapes_its_senders_budget() {
    let mut scene = Scene::with_a_worker();
    (0..100).for_each(|index| scene.net.inject(2, VICTIM.get(), scene.spoiled(index)));
    (0..3).for_each(|number| scene.send_enough(number));
    scene.net.inject(3, VICTIM.get(), scene.whole(0, 0));
    scene.finish_jobs();
    assert!(scene.holds_the_block() && scene.count(Counter::SignatureChecks) < 20);

    scene.begin_slot(3);
    scene.net.inject(2, VICTIM.get(), scene.spoiled(0));
    assert!(scene.take_jobs().is_empty());
    assert_eq!(scene.count(Counter::PacketBadSignature), 2);
}

#[test]
fn two_versions_that_are_checked_at_the_same_time_make_a_proof() {
    let mut scene = Scene::with_a_worker();
    let other = scene.net.shred(0, None, &bytes(300_000, 2)).remove(0);
    scene.send_whole(0, 0);
    scene.net.inject(2, VICTIM.get(), Body::Shred(Route::FIRST_WAVE, other.shred(0).into()));
    assert!(!scene.blames_the_leader());
    scene.finish_jobs();
    assert!(scene.victim().when(|event| matches!(event, Event::Equivocation(_))).is_some());
}

#[test]
fn a_stuck_worker_holds_a_bounded_number_of_sets_and_its_late_results_do_no_harm() {
    let mut scene = Scene::with_a_worker();
    scene.block = bytes(6_000_000, 1);
    scene.begin_slot(1);
    (0..scene.sets.len()).for_each(|number| scene.send_whole(number, 0));
    scene.finish_jobs();
    (0..scene.sets.len()).for_each(|number| scene.send_enough(number));
    let stuck = scene.take_jobs();
    let rebuilt = scene.count(Counter::RebuiltSets);
    assert_eq!((stuck.len(), rebuilt), (32, scene.sets.len() as u64 - 32));
    scene.net.run(15_000);
    stuck.into_iter().for_each(|job| scene.finish(job));
    assert_eq!(scene.count(Counter::RebuiltSets), rebuilt);
}

#[test]
fn any_order_of_shreds_forgeries_and_results_gives_the_block_and_blames_nobody() {
    for round in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed() << 8 | round);
        let (mut scene, mut jobs) = (Scene::with_a_worker(), Vec::new());
        let indices = |it: usize| scene.sets[it].header().shape.indices().map(move |i| (it, i));
        let mut places = Vec::from_iter((0..3).flat_map(indices));
        rng.shuffle(&mut places);
        for (number, index) in places {
            if round % 2 == 0 && rng.u8(..100) == 0 {
                scene.forge(number, index);
            }
            match index % 22 {
                0 => scene.send_whole(number, index),
                _ if rng.u8(..100) < 15 => {}
                _ => scene.send_bare(number, index),
            }
            jobs.extend(scene.take_jobs());
            if !jobs.is_empty() && rng.u64(..=round * 4) == 0 {
                scene.finish(jobs.swap_remove(rng.usize(..jobs.len())));
            }
        }
        jobs.into_iter().for_each(|job| scene.finish(job));
        scene.finish_jobs();
        assert!(scene.holds_the_block(), "round {round}");
        assert_eq!((scene.blames_the_leader(), scene.banned()), (false, vec![]), "round {round}");
    }
}
