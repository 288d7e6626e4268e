//! Whole rounds through real processes, by way of `parmix-lab rehearse`.

#![cfg(test)]

mod attacks;
mod browsers;
mod closing;
mod constituencies;
mod driver;
mod faults;
mod harness;
mod judged;
mod lies;
mod meetings;
mod opening;
mod remixes;
mod rounds;
mod tracks;
