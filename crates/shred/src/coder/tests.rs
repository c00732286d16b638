//! Every path that this processor can run, against `reed-solomon-simd`.

use proptest::prelude::*;

use super::*;
use crate::coding::{CodingRule, PAYLOAD_BYTES, Shape};

type Path = (&'static str, Box<dyn Fn(&mut Slab, &Held)>);

fn path(name: &'static str, cpu: impl Vectors + 'static) -> Path {
    (name, Box::new(move |slab, held| cpu.run(&mut Plan::new(slab, held).unwrap())))
}

fn is_in_subfield(shape: Shape) -> bool {
    Plan::new(&mut Slab::new(shape), &[false; _]).is_some()
}

fn paths(shape: Shape) -> Vec<Path> {
    let mut paths: Vec<Path> = vec![("the chosen path", Box::new(complete))];
    if is_in_subfield(shape) {
        paths.push(path("portable", portable::Portable));
        #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
        paths.push(path("NEON", neon::Neon));
        #[cfg(target_arch = "x86_64")]
        {
            paths.extend(avx2::Avx2::detect().map(|cpu| path("AVX2", cpu)));
            paths.extend(gfni::Gfni::detect().map(|cpu| path("GFNI", cpu)));
        }
    }
    paths
}

/// Encodes random data, and rebuilds it from the last rows and from random ones. The other rows hold noise.
fn check(shape: Shape, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut expected = vec![vec![0; PAYLOAD_BYTES]; shape.data()];
    expected.iter_mut().for_each(|row| rng.fill(row));
    expected.extend(reed_solomon_simd::encode(shape.data(), shape.recovery(), &expected).unwrap());
    let mut shuffled = Vec::from_iter(shape.indices());
    rng.shuffle(&mut shuffled);
    for order in [shape.indices().collect(), shape.indices().rev().collect(), shuffled] {
        for (name, complete) in paths(shape) {
            let (mut slab, mut held) = (Slab::new(shape), [false; _]);
            slab.rows_mut().for_each(|row| rng.fill(row));
            for &index in &order[..shape.data()] {
                slab.row_mut(index).copy_from_slice(&expected[usize::from(index)]);
                held[usize::from(index)] = true;
            }
            complete(&mut slab, &held);
            assert!(
                expected.iter().eq(slab.rows()),
                "{name}, {shape:?}, from the first of {order:?}"
            );
        }
    }
}

#[test]
fn every_shape_of_the_default_rule_is_coded_in_the_subfield_with_the_same_bytes() {
    for rows in 1..=128 {
        let shape = CodingRule::default().shape(rows * PAYLOAD_BYTES);
        assert!(is_in_subfield(shape));
        check(shape, 1);
    }
}

#[test]
fn shapes_around_every_power_of_two_have_the_same_bytes() {
    let counts = [
        1, 2, 3, 4, 5, 8, 9, 15, 16, 17, 32, 33, 63, 64, 65, 96, 127, 128, 129, 160, 192, 253, 255,
    ];
    let pairs = counts.into_iter().flat_map(|data| counts.map(|recovery| (data, recovery)));
    for shape in pairs.filter_map(|(data, recovery)| Shape::new(data, recovery)) {
        assert!(is_in_subfield(shape) || shape.data().max(shape.recovery()) > 128);
        check(shape, 2);
    }
}

proptest! {
    #[test]
    fn any_shape_has_the_same_bytes(data in 1..MAX_SHREDS, recovery: prop::sample::Index, seed: u64) {
        check(Shape::new(data, 1 + recovery.index(MAX_SHREDS - data)).unwrap(), seed);
    }
}
