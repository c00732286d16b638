//! commonware-p2p (authenticated, encrypted TCP), under either commonware-broadcast's buffered engine or, with
//! PEERS_CODED=true, commonware-coding in the message flow of marshal's shard engine. It is not that engine itself.
use bytes::Bytes;
use common::address;
use commonware_broadcast::{Broadcaster, buffered};
use commonware_codec::{Buf, Decode, Encode, EncodeSize, Error, Read, Write};
use commonware_coding::{ReedSolomon, Scheme};
use commonware_cryptography::{
    ChaCha20Poly1305, Digested, Digestible, Hasher, Sha256, Signer, ed25519, sha256::Digest,
};
use commonware_p2p::{
    Address, AddressableManager, Receiver, Recipients, Sender, authenticated::lookup,
};
use commonware_parallel::Sequential;
use commonware_runtime::{BufMut, Quota, Runner, Supervisor, tokio as runtime};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU16, NZU32, NZUsize, ordered::Map};
use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

const MAX: usize = 12 << 20;
type Code = ReedSolomon<Sha256>;

#[derive(Clone)]
struct Block(Bytes);
impl Digestible for Block {
    type Digest = Digest;
    fn digest(&self) -> Digest {
        Sha256::hash(&[&self.0])
    }
}
impl Write for Block {
    fn write(&self, buf: &mut impl BufMut) {
        self.0.write(buf)
    }
}
impl EncodeSize for Block {
    fn encode_size(&self) -> usize {
        self.0.encode_size()
    }
}
impl Read for Block {
    type Cfg = ();
    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, Error> {
        Bytes::read_cfg(buf, &(..=MAX).into()).map(Self)
    }
}

fn key(node: usize) -> ed25519::PrivateKey {
    ed25519::PrivateKey::from_seed(node as u64)
}

fn network_config(
    me: usize,
    n: usize,
) -> lookup::Config<Cups<Sake<ed25519::PrivateKey>, ChaCha20Poly1305>> {
    let sake = Sake {
        signer: key(me),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let handshake = Cups::<_, ChaCha20Poly1305>::new(sake, cups::Version::V1);
    let mut config = lookup::Config::local(
        handshake,
        b"peers",
        address(me),
        NZUsize!(n),
        MAX as u32,
        NZUsize!(1024),
    );
    // With the default timers, nodes that all start together are slow to connect.
    config.dial_frequency = Duration::from_millis(50);
    config.peer_connection_cooldown = Duration::from_millis(250);
    config.handshake_timeout = Duration::from_secs(2);
    config.allow_dns = false;
    config
}

fn main() {
    let (me, n) = (common::me(), common::nodes());
    let keys: Vec<_> = (0..n).map(|i| key(i).public_key()).collect();
    let folder = common::folder().join(me.to_string());
    runtime::Runner::new(runtime::Config::new().with_storage_directory(folder)).start(async |context| {
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), network_config(me, n));
        oracle.track(0, Map::from_iter_dedup((0..n).map(|i| (keys[i].clone(), Address::from(address(i))))));
        let [mut hellos, mut proposals, mut shards, whole] = [0, 1, 2, 3].map(|channel| network.register(channel, Quota::per_second(NZU32!(100))));
        let (engine, mailbox) = buffered::Engine::<_, _, Block, _, _>::new(context.child("broadcast"), buffered::Config {
            public_key: keys[me].clone(), mailbox_size: NZUsize!(1024), deque_size: 2, priority: false, codec_config: (), peer_provider: oracle.clone(), strategy: Sequential,
        });
        engine.start(whole);
        network.start();

        let coded = common::setting("CODED").unwrap_or(false);
        let needed = (n as u16 - 1) / 3 + 1; // f + 1, as marshal has it
        let code = commonware_coding::Config { minimum_shards: NZU16!(needed), extra_shards: NZU16!(n as u16 - needed) };
        let (mut held, mut done, mut heard) = (HashMap::<Digest, Vec<_>>::new(), HashSet::new(), HashSet::new());
        let (mut blocks, check) = (common::blocks(), common::checker::<Bytes>());
        let (mut tick, mut busy) = (tokio::time::interval(Duration::from_millis(100)), false);
        loop {
            tokio::select! {
                // Greetings show when every pair is connected. They stop with the first block.
                _ = tick.tick(), if !busy => { hellos.0.send(Recipients::All, vec![0u8], true); }
                Ok((from, _)) = hellos.1.recv() => if heard.insert(from) && heard.len() == n - 1 { common::ready() },
                Some(block) = blocks.recv() => if coded {
                    let (commitment, pieces) = Code::encode(&code, &block[..], &Sequential).unwrap();
                    done.insert(commitment);
                    for i in (0..n).filter(|&i| i != me).chain([me]) {
                        let to = if i == me { Recipients::All } else { Recipients::One(keys[i].clone()) };
                        shards.0.send(to, (commitment, i as u16, pieces[i].clone()).encode(), true);
                    }
                } else {
                    // The engine gives out blocks by digest, which a proposal would carry.
                    let block = Block(block.into());
                    let digest = block.digest();
                    proposals.0.send(Recipients::All, digest.encode(), true);
                    let _ = mailbox.broadcast(Recipients::All, Digested::precomputed(block, digest));
                },
                Ok((_, bytes)) = proposals.1.recv() => {
                    busy = true;
                    let (block, check) = (mailbox.subscribe(Digest::decode_cfg(bytes, &()).unwrap()), check.clone());
                    tokio::spawn(async move { if let Ok(block) = block.await { check(block.inner().0.clone()) } });
                }
                // Each node passes its own shard on to all, and rebuilds from the first that suffice.
                Ok((_, bytes)) = shards.1.recv() => {
                    busy = true;
                    let (commitment, index, shard) = <(Digest, u16, <Code as Scheme>::Shard)>::decode_cfg(bytes.clone(), &((), (), (code, MAX))).unwrap();
                    let mine = index as usize == me;
                    if done.contains(&commitment) && !mine { continue }
                    let checked = Code::check(&code, &commitment, index, &shard, &Sequential).unwrap();
                    if mine { shards.0.send(Recipients::All, bytes, true); }
                    if done.contains(&commitment) { continue }
                    let pieces = held.entry(commitment).or_default();
                    pieces.push(checked);
                    if pieces.len() == needed as usize {
                        check(Code::decode(&code, &commitment, pieces.iter(), &Sequential).unwrap().into());
                        held.remove(&commitment);
                        done.insert(commitment);
                    }
                }
            }
        }
    })
}
