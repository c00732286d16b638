//! The floor: the leader writes the block to every peer. No signature, encryption or hashing.
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (mut blocks, check) = (common::blocks(), common::checker());
    let listener = TcpListener::bind(common::address(common::me())).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let check = check.clone();
            tokio::spawn(async move {
                while let Ok(length) = stream.read_u32().await {
                    let mut block = vec![0; length as usize];
                    if stream.read_exact(&mut block).await.is_ok() {
                        check(block)
                    }
                }
            });
        }
    });
    let dials: Vec<_> = (0..common::nodes())
        .filter(|&i| i != common::me())
        .map(|i| {
            tokio::spawn(async move {
                loop {
                    if let Ok(stream) = TcpStream::connect(common::address(i)).await {
                        return stream;
                    }
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            })
        })
        .collect();
    let mut peers = Vec::new();
    for dial in dials {
        let mut stream = dial.await.unwrap();
        stream.set_nodelay(true).unwrap();
        let (tx, mut rx) = mpsc::unbounded_channel::<Arc<Vec<u8>>>();
        peers.push(tx);
        tokio::spawn(async move {
            while let Some(frame) = rx.recv().await {
                let _ = stream.write_all(&frame).await;
            }
        });
    }
    common::ready();
    while let Some(block) = blocks.recv().await {
        let frame = Arc::new([&(block.len() as u32).to_be_bytes()[..], &block].concat());
        peers.iter().for_each(|peer| peer.send(frame.clone()).unwrap());
    }
}
