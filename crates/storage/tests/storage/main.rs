//! Storage through its public interface, on simulated and real disks.

mod backlog;
mod bad_sectors;
mod crashes;
mod damage;
mod early_load;
mod feed;
mod feed_history;
mod feed_reads;
mod first_lap;
mod folders;
mod keeping_up;
mod log;
mod mending;
mod model;
mod resting;
mod rig;
mod stretch;
mod troubled;
mod two_in_flight;
