"""The Rust client does not queue `fetch_block`, so catching up as the guide says fails, and takes other calls with it.

A transport lacks 400 blocks that its peer has. A program fetches all at once, which is within the guide's 1,024, and sends a
message meanwhile. The peer is paused for the first 2 s, so that the calls are open together.

    --control   it fetches 200
"""

import os
import signal
import subprocess
import time

from rig import CONTROL, cluster, run
from rust import build

SOURCE = """
use kestrel_api::client::{Client, Target};
use kestrel_node::{BlockId, Topic};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut args = std::env::args().skip(1);
    let token = args.next().unwrap().parse().ok();
    let client = Client::connect(&Target { token, ..Target::new("127.0.0.1:7501") }).await.unwrap();
    let (own, mut fetches) = (client.status().await.unwrap().key, tokio::task::JoinSet::new());
    for id in args.map(|it| it.parse::<BlockId>().unwrap()) {
        let client = client.clone();
        fetches.spawn(async move { client.fetch_block(id).await.map(drop) });
    }
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let sent = client.send_message(own, Topic(1), "hello").await.map_err(|it| it.code());
    let failures = Vec::from_iter(fetches.join_all().await.into_iter().filter_map(Result::err));
    println!("{} fetches failed ({:?}); the message: {sent:?}", failures.len(), failures.first().map(|it| it.message()));
}
"""


def main():
    program = build(SOURCE)
    holder, node = cluster("--nodes", 2, "--consensus-slots", "--no-ledger")
    holder.start().allow_signing(0)
    chain = [None]
    for slot in range(1, 201 if CONTROL else 401):
        holder.open_slot(slot, holder)
        chain.append(holder.publish(slot, chain[-1], os.urandom(1000), when_signed=True))
    node.start().listen(1)
    holder.process.send_signal(signal.SIGSTOP)
    command = [program, node.token[0][1].split()[1], *(it.id.hex() for it in chain[1:])]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    time.sleep(2)
    holder.process.send_signal(signal.SIGCONT)
    seen = process.communicate(timeout=60)[0].strip()
    if process.returncode:
        raise RuntimeError("the program failed")
    print(seen)
    if not seen.startswith("0 ") or not seen.endswith("Ok(())"):
        return "the Rust client's calls were refused, and not queued"


run(main)
