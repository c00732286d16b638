//! When the packet thread's next turn begins.
//!
//! A turn is followed by a *rest* until the next [beat](kestrel_protocol::Beat), unless the thread has wake-ups saved up.
//! No packet ends a rest, and no timer but those that pace the link. Mail does, but for the results of writes in a long beat.
//! After the rest the thread sleeps until anything at all happens.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use kestrel_protocol::{Beat, beat};

use super::core::Core;
use super::machine::Machine;
use crate::client::mailbox::Mailbox;
use crate::waker::WakeFor;

/// In the long run, urgent timers wake the thread no more often than this.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// A hook gets no wake-up of its own in beats that are shorter than four times this.
const HOOK_DELAY_WORTH_A_WAKE_UP: Duration = Duration::from_millis(3);

/// A few datagrams for the QUIC stack alone may wake the thread this many times as often as others. Bulk gains nothing by that.
const FEW_DATAGRAMS: usize = 4;
const QUIC_TURNS_IN_A_BEAT: u32 = 6;

/// About what the kernel counts against the socket's room for a datagram, beyond its bytes.
const DATAGRAM_OVERHEAD: u64 = 1000;

/// A thread that wakes this late has had to wait for a processor. It then counts as starved for the second time.
const LATE: Duration = Duration::from_millis(3);
const STARVED_FOR: Duration = Duration::from_millis(200);

pub(super) struct Rests {
    /// What the configuration allows the beat to be.
    limits: RangeInclusive<Duration>,
    beat: Beat,
    by_timers: Beat,
    starvation: Starvation,
    socket_bytes: usize,
    /// The datagrams that are not QUIC's, and their bytes, which had been read at the last rest.
    received: (u64, u64),
}

impl Rests {
    pub(super) fn new(limits: RangeInclusive<Duration>, socket_bytes: usize) -> Self {
        let (beat, by_timers, starvation, received) = Default::default();
        Self { limits, beat, by_timers, starvation, socket_bytes, received }
    }

    /// The length of a beat at present.
    pub(super) fn beat(&self, core: &Core<Machine>) -> Duration {
        let usual = self.beat.length(core.now, core.protocol.env.beat);
        usual.min(*self.limits.end()).max(*self.limits.start())
    }

    /// Sleeps from the end of a turn, which `began` then and read so many `datagrams`, until the next.
    pub(super) fn take(
        &mut self,
        core: &mut Core<Machine>,
        mailbox: &Mailbox,
        began: Instant,
        datagrams: usize,
    ) {
        // Every length here counts from the turn's beginning, and the core's time has moved on with each read.
        let now = core.host.clock.monotonic.now() - began.elapsed();
        let beat = self.follow_load(core, datagrams);
        core.host.shards.set_beat(self.beat(core));
        // The port that the node has left cannot wake the thread.
        let must_poll = core.host.listener.former().is_some();
        let rest = if must_poll { beat.max(TIMER_GRAIN / 4) } else { self.beat.spend(now, beat) };
        let timers = [core.protocol.next_deadline() - now, core.protocol.urgent_deadline() - now];
        let is_soon = timers[0] < TIMER_GRAIN;
        let soonest = if is_soon { self.by_timers.spend(now, TIMER_GRAIN) } else { Duration::ZERO };
        let [timer, urgent] = timers.map(|it| it.max(soonest));
        let flush_in = core.host.flush_in().saturating_add(began.elapsed());
        let length = self.starvation.length_of(rest, urgent, began).min(flush_in);
        if length > began.elapsed() {
            let is_whole = core.rest(mailbox, began, length, beat / 4);
            self.starvation.note_waking(began + length, Instant::now());
            if !is_whole {
                return;
            }
            self.beat.note_waking(began.elapsed().saturating_sub(length));
        } else if let Some(overrun) = began.elapsed().checked_sub(beat) {
            self.beat.note_waking(overrun);
        }
        if length == rest && !must_poll {
            let timer = timer.min(urgent).min((core.host.hook_deadline() - now).max(beat));
            let socket =
                Some(&*core.host.listener.socket).filter(|_| !core.host.shards.read_for_the_core());
            mailbox.wait(
                WakeFor::Anything([socket, None]),
                timer.min(flush_in).saturating_sub(began.elapsed()),
            );
        }
    }

    /// Notes what the turn has read, and returns what it is to cost.
    fn follow_load(&mut self, core: &mut Core<Machine>, datagrams: usize) -> Duration {
        let network = &core.stats.network;
        let received = (network.packets_received, network.bytes_received);
        let before = std::mem::replace(&mut self.received, received);
        let own = received.0 - before.0;
        let taken = received.1 - before.1 + own * DATAGRAM_OVERHEAD;
        if !core.host.shards.read_for_the_core() {
            self.beat.note_socket(core.now, taken as f64 / self.socket_bytes as f64);
        }
        if std::mem::take(&mut core.has_voted) || own < datagrams as u64 {
            self.beat.keep_short(core.now);
        }
        match datagrams {
            // Such a turn has done little but pass datagrams on, and a call waits for each rest.
            1..=FEW_DATAGRAMS if own == 0 => self.beat(core) / QUIC_TURNS_IN_A_BEAT,
            _ => self.beat(core),
        }
    }
}

impl Core<Machine> {
    /// Sleeps until `length` after the turn `began`, and returns true, unless mail ends the rest.
    /// If beats are long, the hook is run once in
    /// between, after `hook_delay`. Otherwise a packet that it holds back for a millisecond would
    /// wait for a whole beat here, and then again at its receiver.
    fn rest(
        &mut self,
        mailbox: &Mailbox,
        began: Instant,
        length: Duration,
        hook_delay: Duration,
    ) -> bool {
        let is_long = beat::is_long(self.protocol.env.beat);
        let wake_for = if is_long { WakeFor::UrgentMail } else { WakeFor::Mail };
        if (HOOK_DELAY_WORTH_A_WAKE_UP..length * 2 / 3).contains(&hook_delay)
            && self.host.hook_deadline() <= self.now + hook_delay
        {
            mailbox.wait(wake_for, hook_delay.saturating_sub(began.elapsed()));
            let now = self.host.clock.now();
            if let Some((hook, mut wire)) = self.host.hook_and_wire(now, &mut self.protocol) {
                hook.tick(&mut wire);
            }
            self.send_packed();
            self.host.shards.deliver(&mut self.protocol);
            self.host.flush();
        }
        mailbox.wait(wake_for, length.saturating_sub(began.elapsed()));
        !mailbox.has(wake_for)
    }
}

/// Whether the machine is short of processor time. Wake-ups between beats would then only add to the shortage.
#[derive(Default)]
struct Starvation {
    until: Option<Instant>,
}

impl Starvation {
    fn note_waking(&mut self, due: Instant, now: Instant) {
        if now > due + LATE {
            self.until = Some(now + STARVED_FOR);
        }
    }

    /// How much of a `rest` to take if a `timer` is due after that long.
    fn length_of(&self, rest: Duration, timer: Duration, now: Instant) -> Duration {
        if Some(now) < self.until { rest } else { rest.min(timer) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_micros(1500);

    #[test]
    fn a_thread_that_has_had_to_wait_for_a_processor_rests_through_its_timers_for_a_while() {
        let (mut starvation, due, timer) = (Starvation::default(), Instant::now(), BEAT / 3);
        starvation.note_waking(due, due + LATE / 2);
        assert_eq!(starvation.length_of(BEAT, timer, due + LATE), timer);
        let woken = due + 2 * LATE;
        starvation.note_waking(due, woken);
        assert_eq!(starvation.length_of(BEAT, timer, woken), BEAT);
        assert_eq!(starvation.length_of(BEAT, timer, woken + STARVED_FOR), timer);
    }
}
