//! The commands, run as an operator runs them, against real processes.

mod arbiters;
mod archive;
mod backup;
mod backup_to_s3;
mod bad_input;
mod changes;
mod clear;
mod demo;
mod dev;
mod disasters;
mod doctor;
mod durability;
mod etcd;
mod feed;
mod import;
mod large_clusters;
mod logs;
mod losses;
mod monitoring;
mod operating;
mod parts;
mod requests;
mod routers;
mod shipping;
mod spares;
mod support;
