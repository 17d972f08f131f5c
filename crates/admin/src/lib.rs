//! An operator's tools: backup, restore and migration, the import of accounts and cards, clearing, reconciling, and the doctor.

pub mod backup;
pub mod bulk;
pub mod clear;
pub mod doctor;
pub mod exceptions;
pub mod import;
pub mod link;
pub mod migrate;
pub mod reconcile;
