//! `kestrel top`. Two tasks ask the node, [`model`] keeps what they learn, and [`screen`] draws that.

mod model;
mod screen;
#[cfg(test)]
mod tests;

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use anyhow::ensure;
use kestrel_api::{Client, Status};
use kestrel_shred::Slot;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use tokio::time::{sleep, timeout};

use self::model::{Model, News, Snapshot};
use super::LaneConnection;
use crate::Outcome;

/// Show a node's slots, waits, loss, traffic and peers as they change. Press q to leave.
///
/// With several lanes, a slot's row has the bytes of all, and the outcome and wait of the worst. --lane shows one.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: LaneConnection,
}

const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const DRAW_EVERY: Duration = Duration::from_millis(100);

pub async fn run(args: Args) -> Outcome {
    let advice = "for a script, use `status`, `peers` or `watch`, with --json";
    ensure!(io::stdout().is_terminal(), "this needs a terminal; {advice}");
    let client = args.node.open().await?;
    let first = ask(&client).await?;
    let (sender, news) = mpsc::channel();
    let recalled = (model::KEPT / first.status.lane_count().shares()) as u64;
    let from = first.status.slot.map(|slot| Slot(slot.0.saturating_sub(recalled)));
    tokio::spawn(follow_events(client.clone(), from, sender.clone()));
    tokio::spawn(keep_asking(client, sender));

    let shown = async { show(&mut ratatui::try_init()?, Model::new(first), news).await }.await;
    ratatui::restore();
    shown
}

async fn show(
    terminal: &mut DefaultTerminal,
    mut model: Model,
    news: mpsc::Receiver<News>,
) -> Outcome {
    loop {
        news.try_iter().for_each(|news| model.note(news));
        terminal.draw(|frame| screen::draw(frame, &model))?;
        sleep(DRAW_EVERY).await;
        while event::poll(Duration::ZERO)? {
            let Some(key) = event::read()?.as_key_press_event() else { continue };
            if let (KeyCode::Char('q') | KeyCode::Esc, _)
            | (KeyCode::Char('c'), KeyModifiers::CONTROL) = (key.code, key.modifiers)
            {
                return Ok(ExitCode::SUCCESS);
            }
        }
    }
}

async fn ask(client: &Client) -> Result<Snapshot, Status> {
    let both =
        async { Ok(Snapshot { status: client.status().await?, peers: client.peers().await? }) };
    let is_stuck = |elapsed| super::no_answer("the node does not answer", elapsed);
    timeout(ANSWER_WITHIN, both).await.map_err(is_stuck)?
}

async fn keep_asking(client: Client, news: Sender<News>) {
    loop {
        sleep(ASK_EVERY).await;
        _ = news.send(match ask(&client).await {
            Ok(snapshot) => News::Snapshot(snapshot.into()),
            Err(why) => News::Unreachable(why.message().into()),
        });
    }
}

/// Subscribes again whenever the stream ends, so that the view outlasts a restart of the node.
async fn follow_events(client: Client, mut from: Option<Slot>, news: Sender<News>) {
    loop {
        if let Ok(mut events) = client.subscribe(from.take()).await {
            while let Ok(event) = events.next().await {
                _ = news.send(News::Event(event.into()));
            }
        }
        sleep(ASK_EVERY).await;
    }
}
