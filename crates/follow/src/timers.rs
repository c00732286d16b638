//! What following does as time passes, in the order of one tick.

use kestrel_broadcast::Broadcast;
use kestrel_link::Link;
use kestrel_link::time::Time;
use kestrel_shred::{PublicKey, Slot};

use crate::Follow;

impl Follow {
    pub fn next_deadline(&self) -> Time {
        let as_follower = self.upstreams.wake_at().min(self.upstreams.reception.wake_at());
        as_follower.min(self.trust.wake_at()).min(self.feed_at())
    }

    /// When [`send_feeds`](Self::send_feeds) is next needed.
    pub fn feed_at(&self) -> Time {
        self.leases.wake_at()
    }

    /// Does whatever has become due for this node as a follower.
    pub fn tick(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        let (env, out) = (&link.env, &mut link.out);
        if env.now >= self.upstreams.wake_at() {
            let is_fed = |key: &PublicKey| self.leases.fed().any(|(_, fed)| fed == key);
            self.upstreams.tick(env, out, (&self.secrets, &mut self.greeter), is_fed);
        }
        if env.now >= self.trust.wake_at() {
            self.trust.ask(env, out, self.upstreams.trusted(env.now));
        }
        if env.now >= self.upstreams.reception.wake_at() {
            self.upstreams.reception.tick(env.now);
            broadcast.fetcher.schedule_round(env.now);
        }
    }

    /// If a round of the fetcher is due, tells it how far the feed has got, and which guests it may ask.
    pub fn brief_fetcher(&self, link: &Link, broadcast: &mut Broadcast) {
        let (env, fetcher) = (&link.env, &mut broadcast.fetcher);
        if env.now >= fetcher.wake_at() {
            let dropped = |slot| broadcast.ingest.feed_dropped_at(slot);
            fetcher.set_feed(self.upstreams.reception.progress(env, fetcher.places(env), dropped));
            fetcher.set_guests(self.greeter.all());
        }
    }

    /// Greets the stand-ins that the fetcher seeks, and drops the guests that have gone silent or are no longer needed.
    pub fn sweep(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        let (env, out) = (&link.env, &mut link.out);
        let sought = broadcast.fetcher.search().sought(env.now);
        self.forget_places(env.now, |place| !env.schedule().live(place).contains(&env.now));
        self.greeter.sweep(env.now, out);
        self.stand_ins.greet(env, out, &self.secrets, (&mut self.greeter, &self.upstreams), sought);
        self.admission.sweep(env);
        self.leases.sweep(env.now);
        out.fed = self.leases.fed().map(|(peer, _)| peer).collect();
        let gone = out.guests().dismiss(|guest| {
            self.leases.has(guest) || self.upstreams.has(guest) || self.greeter.has(guest)
        });
        gone.into_iter().for_each(|guest| broadcast.forget_guest(link, guest));
    }

    /// Forgets what the feed has brought of the places that `doomed` picks.
    pub fn forget_places(&mut self, now: Time, doomed: impl Fn(Slot) -> bool) {
        self.upstreams.reception.forget(now, doomed);
    }

    /// Feeds the followers, with what the other layers have left of the link.
    pub fn send_feeds(&mut self, link: &mut Link) {
        if link.env.now >= self.leases.wake_at() {
            self.leases.send(&link.env, &mut link.out);
        }
    }
}
