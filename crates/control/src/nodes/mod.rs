//! The calls about nodes.

pub mod additions;
pub mod bypassed_doubts;
pub mod catch_up;
pub mod domains;
pub mod doubts;
pub mod drives;
pub mod judge;
pub mod link_tests;
pub mod losses;
pub mod modes;
pub mod stakes;
pub mod views;
