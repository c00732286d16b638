"""With an S3 archive, `Node::recover` and `init_archive` panic when they are called from async code on tokio, where `Node::format` and `Node::start` work.

The endpoint is a closed port on loopback, so each should return an error. With --control they are called outside the runtime.
"""
from rust_kit import run_rust

SOURCE = r"""
use kestrel_node::*;
use std::panic::{AssertUnwindSafe, catch_unwind};

fn main() {
    let [_, folder, mode] = &Vec::from_iter(std::env::args())[..] else { panic!() };
    for (key, value) in [("ENDPOINT", "http://127.0.0.1:22999"), ("ALLOW_HTTP", "true"), ("ACCESS_KEY_ID", "dummy"), ("SECRET_ACCESS_KEY", "dummy"), ("REGION", "none")] {
        unsafe { std::env::set_var(format!("AWS_{key}"), value) };
    }
    let archive = kestrel_archive::open("s3://bucket/prefix").unwrap();
    let key = SecretKey::from_seed([1; 32]);
    let me = Validator::new(key.public(), 1, "127.0.0.1:22998".parse().unwrap());
    let file = ValidatorFile::following_consensus(ClusterId([1; 32]), vec![me]);
    let mut config = Config::new(Cluster::new(file).unwrap(), key, format!("{folder}/data"));
    config.history = Some(History { archive: archive.clone(), local_limit_bytes: 160_000_000 });
    Node::format(&config).unwrap();
    let calls = || [
        catch_unwind(AssertUnwindSafe(|| store::init_archive(&*archive).is_ok())).is_err(),
        catch_unwind(AssertUnwindSafe(|| Node::recover(&config, |_, _| {}).is_ok())).is_err(),
    ];
    let panicked = if mode == "trigger" { tokio::runtime::Runtime::new().unwrap().block_on(async { calls() }) } else { calls() };
    println!("{}: init_archive and recover panicked: {panicked:?}", if panicked.contains(&true) { "BUG" } else { "OK" });
}
"""
run_rust(SOURCE, ["node", "archive"])
