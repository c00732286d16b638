//! Messages between real nodes in one process, over loopback.

mod calls;
mod followers;
mod members;
mod order;
mod relay;
mod rig;
mod strangers;
mod waiting;
