//! How the links lose packets at each time: as `[network]` says, or as a `weather` fault does.

use super::{Script, ScriptedFault};
use crate::scenario::FaultKind;
use crate::time::{Micros, Span};

/// Random loss on every link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weather {
    /// The share of packets that is lost.
    pub loss: f64,
    /// The mean length of a run of lost packets.
    pub loss_burst: f64,
}

impl Script {
    /// The weather while no `weather` fault is in force.
    pub fn usual_weather(&self) -> Weather {
        let network = &self.scenario.network;
        Weather { loss: network.loss, loss_burst: network.loss_burst }
    }

    /// Each `weather` fault, and the weather that it brings.
    pub fn weather_faults(&self) -> impl Iterator<Item = (&ScriptedFault, Weather)> {
        let usual = self.usual_weather();
        self.faults.iter().filter_map(move |fault| {
            let FaultKind::Weather { loss, loss_burst } = fault.kind else { return None };
            let loss_burst = loss_burst.unwrap_or(usual.loss_burst);
            Some((fault, Weather { loss: loss.unwrap_or(usual.loss), loss_burst }))
        })
    }

    /// The highest loss that the links may have at any instant of `span`. Dead pairs and damaged packets count as loss.
    pub fn worst_loss(&self, span: Span) -> f64 {
        let brought = self.weather_faults().filter(|(fault, _)| fault.reach().overlaps(span));
        // The usual weather can return only when a fault ends.
        let endings = self.weather_faults().map(|(fault, _)| surely_in_force(fault).until);
        let mut instants = endings.filter(|&at| span.contains(at)).chain([span.from]);
        let usual =
            instants.any(|at| self.may_have_usual_weather(at)).then(|| self.usual_weather());
        let losses = brought.map(|(_, weather)| weather).chain(usual).map(|it| it.loss);
        let (loss, network) = (losses.fold(0.0, f64::max), &self.scenario.network);
        (loss + (1.0 - loss) * network.corrupt + network.dead_pairs).min(1.0)
    }

    /// Whether the links may lose so much at some instant of `span` that every node is cut off.
    pub fn cuts_everyone_off(&self, span: Span) -> bool {
        self.worst_loss(span) >= FaultKind::LOSS_THAT_CUTS_OFF
    }

    fn may_have_usual_weather(&self, at: Micros) -> bool {
        !self.weather_faults().any(|(fault, _)| surely_in_force(fault).contains(at))
    }
}

/// The fault's span, less the margin by which somebody else may apply it late or lift it early.
fn surely_in_force(fault: &ScriptedFault) -> Span {
    let margin = fault.external_margin.unwrap_or(0);
    Span::new(fault.span.from + margin, fault.span.until - margin)
}
