//! The ISO 8583 listener's decisions against a real ledger, in one process and with no clock.

mod bank;
mod cases;
mod constant_numbers;
mod every_order;
mod far_repeats;
mod forgotten_rows;
mod network;
mod open_bugs;
mod retrieval_numbers;
mod vacated_holds;
