//! The way of an authentic message to the part that it is for.

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::wire::message::{Message, Probe, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_plane::{Loan, Order, SetKey};
use kestrel_shred::Shred;

use crate::broadcast::Broadcast;
use crate::ingest::assembly::Stage;
use crate::output::Output;
use crate::serve::Servable;

impl Broadcast {
    pub(super) fn handle_message(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        bytes: &[u8],
    ) -> Result<Accepted, DropReason> {
        let Some(message) = link.open_message(from, bytes)? else { return Ok(Accepted::Message) };
        let (env, out) = (&link.env, &mut link.out);
        match message {
            Message::Probe(nonce, Probe { challenge, report_for }) => {
                out.note_asked(env, from);
                let report = report_for
                    .map(|slot| self.feedback.report(env, out, env.lanes().first_place(slot)));
                out.answer_probe(env, from, nonce, challenge, report);
            }
            // The table of peers would take such an answer for one to its own probes, and go without a report.
            Message::Alive(nonce, challenge, None, _)
                if self.partners.circle.awaits(from, nonce) =>
            {
                let is_genuine = out.peers.confirm(env.now, from, (nonce, challenge));
                is_genuine.then_some(()).ok_or(DropReason::Unsolicited)?;
                self.partners.note_answer(env.now, from, nonce);
            }
            Message::Alive(nonce, challenge, report, _) => {
                let has_stake =
                    env.cluster.epoch_at(env.now).member(from).is_some_and(|it| it.stake > 0);
                let is_genuine =
                    out.peers.answered(env.now, from, has_stake, (nonce, challenge), report);
                is_genuine.then_some(()).ok_or(DropReason::Unsolicited)?;
                out.note_heard(env, from, nonce.time());
            }
            Message::Wish(nonce, wish) => {
                out.note_asked(env, from);
                let report = self.feedback.brief_report(env, out);
                self.relay_maps.stripes.handle_wish(env, out, from, (nonce, wish), report);
            }
            Message::Grant(nonce, grant) => {
                self.relay_maps.stripes.handle_grant(env, out, from, (nonce, grant))?;
                out.note_heard(env, from, nonce.time());
            }
            Message::Seats(epoch, stripes) => {
                self.relay_maps.stripes.handle_seats(env, &out.peers, from, (epoch, stripes))?
            }
            Message::Status(status) => {
                let is_from_ward = self.partners.handle_status(env, &mut out.rng, from, &status);
                let age = self.partners.circle.age_of_status(from);
                let is_echo = self.leader.handle_status(env.now, from, (&status, age));
                (is_echo || is_from_ward).then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Message::RelayMap(part) => {
                let is_known = Order::MapKnown(part.slot, part.id);
                if self.relay_maps.learn(env, out, &mut link.signatures, from, part)? {
                    self.order(is_known);
                }
            }
            Message::Book(nonce, book) => {
                // A replaced host would never get the answer, and would only take the slots from its successor.
                (book.term >= link.term_of(from)).then_some(()).ok_or(DropReason::Unsolicited)?;
                self.keeper.handle(&link.env, &mut link.out, from, (nonce, &book))?
            }
            Message::Booked(nonce, answer) => {
                self.booker.handle(env, out, from, (nonce, answer))?
            }
            Message::Keeping(challenge, it) => self.handle_keeping(link, from, (challenge, it))?,
            Message::Forgotten(nonce) => self.fetcher.got_forgotten(env.now, from, nonce)?,
            Message::Nothing(nonce) => self.fetcher.got_nothing(env, from, nonce)?,
            Message::Headers(nonce, headers) => {
                self.fetcher.got_headers(env, out, from, nonce, headers)?
            }
            Message::Shown(shown) => self.handle_shown(link, from, shown)?,
            Message::Request(nonce, request) => {
                return self.handle_request(link, from, nonce, request);
            }
            for_above => return Ok(self.pass_up(from, for_above)),
        }
        Ok(Accepted::Message)
    }

    fn handle_request(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        nonce: Nonce,
        request: Request,
    ) -> Result<Accepted, DropReason> {
        if let Request::Shreds { slot, set, held, count } = request
            && let Some(known) = self.ingest.assembly.find(slot, None, set)
            && matches!(known.stage, Stage::Partial(_))
        {
            let set = SetKey::of(&known.header);
            self.order(Order::Lend(Loan { asker: from, nonce, set, held, count }));
            return Ok(Accepted::PassedUp);
        }
        self.serve(link, from, (nonce, request), None)
    }

    /// Goes on with a request for a set that is still short here, now that the shard has given what it has.
    pub(super) fn handle_lent(&mut self, link: &mut Link, loan: Loan, shreds: Option<Vec<Shred>>) {
        let Loan { asker, nonce, set, held, count } = loan;
        let request = Request::Shreds { slot: set.slot, set: set.id, held, count };
        let outcome = self.serve(link, asker, (nonce, request), shreds);
        link.out.count_outcome(outcome);
    }

    fn serve(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        (nonce, request): (Nonce, Request),
        lent: Option<Vec<Shred>>,
    ) -> Result<Accepted, DropReason> {
        let (env, out) = (&link.env, &mut link.out);
        let servable = Servable {
            lent,
            assembly: &self.ingest.assembly,
            held: &self.held,
            relay_maps: &self.relay_maps,
        };
        let asked = self.server.handle_request(env, out, servable, from, nonce, request.clone())?;
        self.outputs.extend(asked.map(Output::Asked));
        out.note_asked(env, from);
        Ok(match request {
            Request::Status { .. } => self.pass_up(from, Message::Request(nonce, request)),
            _ => Accepted::Message,
        })
    }

    fn pass_up(&mut self, from: ValidatorIndex, message: Message) -> Accepted {
        self.outputs.push_back(Output::Message(from, message));
        Accepted::PassedUp
    }
}
