//! The protocol's behaviour, seen through its public interface, in virtual time.

mod clocks;
mod disk;
mod entries;
mod epochs;
mod equivocation;
mod forks;
mod formats;
mod hostile;
mod leading;
mod net;
mod readiness;
mod relaying;
mod repair;
mod starving;
mod store_contract;
mod trees;
mod trust;
