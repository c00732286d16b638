//! The signatures of new sets, while other threads check them.
//!
//! The set's first whole shred goes with the job, and is handled afresh when that comes back, as if it had only
//! then arrived. The set's other shreds are parked meanwhile. So nothing is relayed or used before the check.

use kestrel_link::io::compute::Compute;
use kestrel_link::wire::packet::Packet;
use kestrel_shred::{BadSignature, ClusterId, SetId, SignedHeader, VerifiedHeader};
use rustc_hash::FxHashSet;

type Verdict = Result<VerifiedHeader, BadSignature>;

/// The job of checking the header that `packet` brought.
pub(crate) struct HeaderCheck {
    cluster: ClusterId,
    header: SignedHeader,
    packet: Packet,
}

/// Its result.
pub(crate) struct Checked {
    check: HeaderCheck,
    verdict: Verdict,
}

impl HeaderCheck {
    pub(crate) fn run(self, compute: &dyn Compute) -> Checked {
        let verdict = compute.verify(&self.header, self.cluster, &self.header.signer);
        Checked { check: self, verdict }
    }
}

#[derive(Default)]
pub(crate) struct HeaderChecks {
    /// One entry for each such job that is out.
    under_way: FxHashSet<SetId>,
    /// The result whose packets are being handled now.
    latest: Option<(SignedHeader, Verdict)>,
}

impl HeaderChecks {
    pub(crate) fn is_under_way(&self, set: SetId) -> bool {
        self.under_way.contains(&set)
    }

    /// Whether a check may be handed out. Packets that have waited for one do not wait for another, or spoiled
    /// signatures could put off their set again and again.
    pub(crate) fn may_begin(&self) -> bool {
        self.latest.is_none()
    }

    pub(crate) fn begin(
        &mut self,
        cluster: ClusterId,
        header: SignedHeader,
        packet: Packet,
    ) -> HeaderCheck {
        self.under_way.insert(header.id());
        HeaderCheck { cluster, header, packet }
    }

    /// Keeps the verdict until [`Self::forget_verdict`], and returns the set with its first packet.
    pub(crate) fn end(&mut self, Checked { check, verdict }: Checked) -> (SetId, Packet) {
        self.under_way.remove(&check.header.id());
        self.latest = Some((check.header, verdict));
        (check.header.id(), check.packet)
    }

    /// The verdict on this very header and signature, if that has just come.
    pub(crate) fn verdict_on(&self, header: &SignedHeader) -> Option<Verdict> {
        self.latest.as_ref().filter(|(checked, _)| checked == header).map(|(_, verdict)| *verdict)
    }

    pub(crate) fn forget_verdict(&mut self) {
        self.latest = None;
    }
}
