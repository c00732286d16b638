//! Tests of the broadcast, with no ledger above it.

mod bookings;
mod duty;
mod epochs;
mod evidence;
mod formats;
mod led_slots;
mod memory;
mod net;
mod standalone;
