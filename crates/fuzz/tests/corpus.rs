//! Replays the fuzzer's corpus: the inputs with wide coverage, and each input that ever found a
//! bug.

use std::fs;
use std::path::Path;

macro_rules! replay {
    ($($target:ident),*) => {$(
        #[test]
        fn $target() {
            replay(stringify!($target), kestrel_fuzz::$target);
        }
    )*};
}

mod no_kept_input_breaks {
    use super::replay;

    replay!(datagram, message, proof, config, scenario, store, protocol);
}

fn replay(name: &str, target: fn(&[u8])) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        target(&fs::read(path).unwrap());
    }
}
