//! The protocol's behaviour, seen through its public interface, in virtual time.

mod bare_shreds;
mod clocks;
mod disk;
mod entries;
mod epochs;
mod equivocation;
mod forks;
mod formats;
mod hostile;
mod later_waves;
mod leading;
mod link_budgets;
mod net;
mod rate;
mod readiness;
mod relaying;
mod repair;
mod scene;
mod silent_addresses;
mod starving;
mod store_contract;
mod traffic;
mod trees;
mod trust;
mod withholding;
mod zones;
