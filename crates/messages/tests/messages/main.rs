//! Messages between real nodes in one process, over loopback.

mod calls;
mod churn;
mod followers;
mod members;
mod order;
mod relay;
mod rig;
mod sharing;
mod strangers;
mod waiting;
