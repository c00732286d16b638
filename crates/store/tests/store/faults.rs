//! Kills, power cuts, and writes, syncs and reads that fail. None may lose what was confirmed, and none may
//! need a recovery, which [`Frail::open`] asserts each time.

use kestrel_protocol::Write;
use kestrel_store::Error;
use kestrel_testkit::{FrailDisk, Image, ModelStore};

use crate::blocks::{apply, chain};
use crate::folders::{DATA, Decay, Frail, try_open};
use crate::script::{Script, after};

/// Calls `test` with the disk and the model as they are before each batch of a few scripts.
pub fn before_each_batch(test: impl Fn(&Script, &Image, &ModelStore, &[Write])) {
    let keeping = [Script::new(0, 25), Script::new(1, 25), Script::with_lanes(3, 25, 3)];
    let forgetting = [Script::forgetting(1, 30, 1), Script::forgetting(2, 30, 3)];
    for script in keeping.into_iter().chain(forgetting) {
        let (mut frail, mut model) = script.begin();
        for batch in &script.batches {
            let mut whole = script.repeated(batch);
            whole.truncate(whole.len() / 2);
            test(&script, &frail.image(), &model, &whole);
            apply(&mut frail.store, batch);
            model = after(&model, batch);
        }
    }
}

/// The disk before each step of `work`.
pub fn steps_of(disk: &FrailDisk, work: impl FnOnce()) -> Vec<Image> {
    disk.machine().history = Some(Vec::new());
    work();
    disk.machine().history.take().unwrap()
}

pub fn confirmed(frail: &mut Frail, batch: &[Write]) -> Vec<bool> {
    frail.store.apply(batch).iter().map(Result::is_ok).collect()
}

/// Opens a store, and checks that a power cut takes nothing of what it has found.
#[track_caller]
fn restart(image: Image) -> Frail {
    let frail = Frail::open(image);
    assert_eq!(Frail::open(frail.image().after_power_cut(0)).recovered, frail.recovered);
    frail
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_loses_nothing_acknowledged() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        for image in steps_of(&disk, || apply(&mut store, batch)) {
            for left in (0..7).map(|seed| image.after_power_cut(seed)).chain([image.clone()]) {
                script.check_between(&restart(left), model, batch, &[]);
            }
        }
        let cut = disk.machine().image.after_power_cut(0);
        script.check(&Frail::open(cut), &after(model, batch));
    });
}

#[test]
fn a_second_power_cut_during_recovery_loses_nothing_either() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        for (seed, image) in (1..).zip(steps_of(&disk, || apply(&mut store, batch))) {
            let disk = FrailDisk::new(image.after_power_cut(seed));
            let restart = || apply(&mut try_open(&disk).unwrap().0, &[Write::Trial(0)]);
            for (seed, image) in (seed..).zip(steps_of(&disk, restart)) {
                script.check_between(&Frail::open(image.after_power_cut(seed)), model, batch, &[]);
            }
        }
    });
}

// Bug 330.
#[test]
fn failures_from_any_step_lose_nothing_acknowledged_and_the_store_recovers() {
    before_each_batch(|script, image, model, batch| {
        let Frail { disk, mut store, .. } = Frail::open(image.clone());
        let steps = steps_of(&disk, || apply(&mut store, batch)).len();
        for (step, len) in (0..steps).flat_map(|step| [1, 2, 3, 1000].map(|len| (step, len))) {
            let mut frail = Frail::open(image.clone());
            let first = frail.disk.machine().steps + step;
            frail.disk.machine().failing = first..first + len;
            let confirmed = confirmed(&mut frail, batch);
            frail.disk.machine().failing = 0..0;
            let cut = Frail::open(frail.image().after_power_cut(step as u64));
            let killed = restart(frail.image());
            [&cut, &killed]
                .iter()
                .for_each(|it| script.check_between(it, model, batch, &confirmed));

            let again = script.repeated(batch);
            for mut frail in [frail, killed] {
                apply(&mut frail.store, &again);
                script.check(&Frail::open(frail.image().after_power_cut(0)), &after(model, &again));
            }
        }
    });
}

#[test]
fn a_store_whose_drive_fails_to_read_for_a_while_opens_with_all_that_it_had_or_not_at_all() {
    let script = Script::new(2, 25);
    let (frail, model) = script.run();
    for image in [frail.image(), frail.image().after_power_cut(0)] {
        let reads = Frail::open(image.clone()).disk.machine().reads;
        for (first, len) in (0..reads).flat_map(|it| [1, 2, 3, 5, 20, 10_000].map(|len| (it, len)))
        {
            let disk = FrailDisk::new(image.clone());
            disk.machine().failing_reads = first..first + len;
            let opened = try_open(&disk);
            disk.machine().failing_reads = 0..0;
            match opened {
                Ok((store, recovered)) => {
                    script.check(&Frail { disk: disk.clone(), store, recovered }, &model)
                }
                Err(error) => assert!(len > 1 && matches!(error, Error::Io { .. }), "{error}"),
            }
            let left = disk.machine().image.clone();
            script.check(&Frail::open(left), &model);
        }
    }
}

#[test]
fn a_store_opens_on_a_disk_that_takes_no_writes() {
    let script = Script::new(2, 25);
    let (frail, model) = script.run();
    let disk = FrailDisk::new(frail.image());
    disk.machine().failing = 0..usize::MAX;
    let (store, recovered) = try_open(&disk).unwrap();
    script.check(&Frail { disk, store, recovered }, &model);
}

/// `KESTREL_STORE_SEEDS=FIRST..END` tries other seeds.
#[test]
fn random_faults_of_every_kind_in_any_order_leave_what_the_model_has() {
    let seeds = std::env::var("KESTREL_STORE_SEEDS").unwrap_or("0..80".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let kinds = |seed: u64| [(seed, 1, false), (seed, 3, false), (seed, 1 + seed / 2 % 3, true)];
    for (seed, lanes, forgets) in seeds.flat_map(kinds) {
        println!("seed {seed}, {lanes} lanes, forgets: {forgets}");
        let draw = if forgets { Script::forgetting } else { Script::with_lanes };
        let (script, mut random) = (draw(seed, 40, lanes), fastrand::Rng::with_seed(seed));
        let (mut frail, mut model) = script.begin();
        for batch in &script.batches {
            draw_faults(&frail.disk, &mut random);
            let mut confirmed = confirmed(&mut frail, batch);
            let crashed = end_faults(&frail.disk).inspect(|_| confirmed.clear());
            if let Some(mut image) =
                crashed.or_else(|| (random.u8(..4) == 0).then(|| frail.image()))
            {
                if random.bool() {
                    image = image.after_power_cut(random.u64(..20));
                }
                frail = restart(image);
                script.check_between(&frail, &model, batch, &confirmed);
            }
            model = after(&model, batch);
            if confirmed.is_empty() || confirmed.contains(&false) {
                apply(&mut frail.store, &script.repeated(batch));
                model = after(&model, &script.repeated(batch));
            }
            if random.u8(..4) == 0 {
                frail = Frail::open(with_bad_sector(frail.image(), &mut random));
                script.mend(&mut frail);
                script.check(&frail, &model);
                frail.disk.machine().image.heal();
            }
        }
        script.check(&Frail::open(frail.image().after_power_cut(0)), &model);
    }
}

fn draw_faults(disk: &FrailDisk, random: &mut fastrand::Rng) {
    let mut machine = disk.machine();
    let (step, read) = (machine.steps + random.usize(..20), machine.reads + random.usize(..4));
    let len = random.choice([1, 2, 3, 1000]).unwrap();
    match random.u8(..6) {
        0 | 1 => machine.failing = step..step + len,
        2 => machine.failing_reads = read..read + len,
        3 => {
            machine.capacity =
                Some(machine.image.bytes_under(DATA.as_ref()) + random.usize(..90_000))
        }
        _ => {}
    }
    machine.crash_at = Some(machine.steps + random.usize(..60));
}

/// Returns what the crash has left, if it has come.
fn end_faults(disk: &FrailDisk) -> Option<Image> {
    let mut machine = disk.machine();
    (machine.failing, machine.failing_reads) = (0..0, 0..0);
    (machine.capacity, machine.crash_at) = (None, None);
    machine.crashed.take()
}

fn with_bad_sector(mut image: Image, random: &mut fastrand::Rng) -> Image {
    let files = Vec::from_iter(image.files().into_iter().filter(|file| file.1 > 0));
    let (file, size) = random.choice(files).unwrap();
    random.choice(Decay::ALL).unwrap().strike(&mut image, &file, random.usize(..size / 512) * 512);
    image
}

#[test]
fn writing_ahead_loses_nothing_acknowledged_whichever_step_fails_or_is_cut() {
    let (mut frail, blocks) = (Frail::new(), chain(0..1000, None, 2000));
    frail.store.set_segment_bytes(64 << 20);
    let mut tried = 0;
    for (number, four) in blocks.chunks(4).enumerate() {
        let writes = four.iter().flat_map(|it| [it.set_writes(), vec![it.witnessed_claim()]]);
        let check = |image: Image, confirmed: usize| {
            let Frail { store, recovered, .. } = restart(image);
            assert!([confirmed, 4 * number + 4].contains(&recovered.blocks.len()));
            for block in blocks[..recovered.blocks.len()].iter().rev().take(8) {
                assert_eq!(store.reader().read_block(block.info.block).unwrap(), block.bytes);
            }
        };
        let batch = Vec::from_iter(writes.flatten());
        let images = steps_of(&frail.disk, || apply(&mut frail.store, &batch));
        let next = frail.disk.machine().steps;
        frail.disk.machine().failing = next..next + tried % 2;
        frail.store.write_ahead();
        frail.disk.machine().failing = 0..0;
        if frail.disk.machine().steps > next && tried < 4 {
            tried += 1;
            for seed in 0..4 {
                images.iter().for_each(|image| check(image.after_power_cut(seed), 4 * number));
                check(frail.image().after_power_cut(seed), 4 * number + 4);
            }
        }
    }
    assert_eq!(
        (tried, restart(frail.image().after_power_cut(0)).recovered.blocks.len()),
        (4, 1000)
    );
}

#[test]
fn writing_behind_loses_nothing_acknowledged_whichever_step_fails_or_is_cut() {
    let blocks = chain(0..2, None, 5_000_000);
    // The first batch ends with full frames under way, and the second commits behind some.
    let (first, writes) = (3 * 48, [blocks[0].writes(), blocks[1].writes()].concat());
    let open = |has_thread: bool| {
        let mut frail = Frail::new();
        frail.store.set_segment_bytes(64 << 20);
        has_thread.then(|| frail.store.write_on_two_threads());
        frail
    };
    let write = |frail: &mut Frail| {
        let mut is_done = confirmed(frail, &writes[..first]);
        let (reader, mut sets) = (frail.store.reader(), blocks[0].sets[..first].iter());
        let is_kept = sets.all(|it| reader.read_set(it.header().slot, it.header().id()).is_some());
        assert!(is_kept || is_done.contains(&false), "sets were lost in silence");
        is_done.extend(confirmed(frail, &writes[first..]));
        blocks
            .iter()
            .map(|it| is_done[writes.iter().position(|w| *w == it.claim()).unwrap()])
            .collect()
    };
    let check = |image: Image, claimed: &[bool]| {
        let Frail { store, recovered, .. } = restart(image);
        for (block, &is_claimed) in blocks.iter().zip(claimed) {
            if is_claimed || recovered.blocks.contains(&block.info) {
                assert!(store.reader().read_block(block.info.block).unwrap() == block.bytes);
            }
        }
    };
    for has_thread in [false, true] {
        let (mut frail, mut claimed) = (open(has_thread), Vec::new());
        let images = steps_of(&frail.disk.clone(), || claimed = write(&mut frail));
        assert_eq!(claimed, [true; 2]);
        check(frail.image().after_power_cut(0), &claimed);
        for (step, image) in images.into_iter().enumerate() {
            check(image.after_power_cut(step as u64), &[false; 2]);
            let mut frail = open(has_thread);
            let failing = frail.disk.machine().steps + step;
            frail.disk.machine().failing = failing..failing + 1;
            let claimed: Vec<bool> = write(&mut frail);
            frail.disk.machine().failing = 0..0;
            check(frail.image().after_power_cut(step as u64), &claimed);
            apply(&mut frail.store, &writes);
            check(frail.image().after_power_cut(0), &[true; 2]);
        }
    }
}
