//! `Publish`, `StreamBytes` and `GetBlock` at a node with no peers.

use std::time::Instant;

use kestrel_api::server::{self, Server};
use kestrel_api::{Address, Client, Target, Token};
use kestrel_node::{BlockId, BlockRef, Bytes, Node, Slot, generate_key};
use tokio::sync::oneshot;

use crate::network::Network;
use crate::{Options, Result};

/// The connection takes 2 MiB of a stream before it is read, which would flatter a shorter trial.
const LEAST_BYTES: u64 = 32_000_000;

pub async fn measure(options: &Options) -> Result<()> {
    if options.blocks * (options.block_bytes as u64) < LEAST_BYTES {
        return Err("the blocks must add up to 32 MB: raise --blocks or --block-bytes".into());
    }
    let options = Options { peers: 1, lanes: 1, consensus: true, ..options.clone() };
    for way in ["library", "gRPC over Unix", "gRPC over TCP"] {
        let network = Network::new(&options, 0, 0)?;
        Node::format(&network.config(0))?;
        let node = Node::start(network.config(0))?;
        let trial = Trial { network: &network, node: &node, way };
        match way {
            "library" => trial.through_the_library().await?,
            "gRPC over TCP" => trial.through_grpc(Address::Tcp("127.0.0.1:0".parse()?)).await?,
            _ => trial.through_grpc(Address::Unix(network.folder.path().join("api.sock"))).await?,
        }
        network.stop(&[node]).await?;
    }
    Ok(())
}

struct Trial<'a> {
    network: &'a Network,
    node: &'a Node,
    way: &'a str,
}

impl Trial<'_> {
    async fn through_the_library(&self) -> Result<()> {
        let (node, mut pieces) = (self.node, self.node.follow_bytes().await?);
        let len = self.network.options.block_bytes;
        self.run(
            async |slot, parent, bytes| Ok(node.publish(slot, parent, bytes).await?),
            async || Ok(pieces.next().await.map(|piece| (piece.data, piece.last))?),
            async |id| self.network.check(node.block_by_id(id).await?, len).await,
        )
        .await
    }

    async fn through_grpc(&self, address: Address) -> Result<()> {
        let token: Token = generate_key().public().to_string().parse()?;
        let address = serve(self.node.clone(), address, token.clone()).await?;
        let client =
            Client::connect(&Target { token: Some(token), ..Target::new(address) }).await?;
        let mut pieces = client.follow_bytes().await?;
        let read = async |id: BlockId| {
            let mut expected = self.network.contents(id.slot(), self.network.options.block_bytes);
            let mut reader = client.block_by_id(id).await?;
            while let Some(part) = reader.next().await? {
                assert!(part == expected.split_to(part.len()), "a block has the wrong bytes");
            }
            assert!(expected.is_empty(), "a block is too short");
            Ok(())
        };
        self.run(
            async |slot, parent, bytes| Ok(client.publish(slot, parent, bytes).await?),
            async || Ok(pieces.next().await.map(|piece| (piece.data, piece.last))?),
            read,
        )
        .await
    }

    /// Publishes the chain, takes its pieces, and reads each block. Each call waits for the one before.
    async fn run(
        &self,
        publish: impl AsyncFn(Slot, Option<BlockRef>, Bytes) -> Result<BlockRef>,
        mut next_piece: impl AsyncFnMut() -> Result<(Bytes, bool)>,
        read: impl AsyncFn(BlockId) -> Result<()>,
    ) -> Result<()> {
        let Self { network, node, way } = *self;
        let Options { blocks, block_bytes, .. } = network.options;
        node.allow_signing_from(Slot(0)).await?;
        let (mut chain, mut began) = (Vec::new(), Instant::now());
        let mut print = |call: &str| {
            network.print_rate(&format!("{way}, {call}"), blocks, began.elapsed());
            began = Instant::now();
        };
        for slot in (0..blocks).map(Slot) {
            node.open_slot(slot, node.key()).await?;
            let bytes = network.contents(slot, block_bytes);
            chain.push(publish(slot, chain.last().copied(), bytes).await?);
        }
        print("Publish");
        for block in &chain {
            let (mut expected, mut is_last) = (network.contents(block.slot, block_bytes), false);
            while !is_last {
                let data;
                (data, is_last) = next_piece().await?;
                assert!(data == expected.split_to(data.len()), "a piece has the wrong bytes");
            }
            assert!(expected.is_empty(), "a piece is missing");
        }
        print("StreamBytes");
        for block in &chain {
            read(block.id).await?;
        }
        print("GetBlock");
        Ok(())
    }
}

/// Serves `node` on a thread of its own, as `kestrel node` does, and returns where.
pub async fn serve(node: Node, address: Address, token: Token) -> Result<Address> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let options =
        server::Options { listen: vec![address], token: Some(token), ..server::Options::default() };
    let (report, bound) = oneshot::channel();
    std::thread::spawn(move || {
        runtime.block_on(async {
            let server = Server::bind(&options).await.expect("a local address can be bound");
            _ = report.send(server.addresses().next().cloned());
            server.serve(node).await;
        })
    });
    Ok(bound.await?.ok_or("the server has no address")?)
}
