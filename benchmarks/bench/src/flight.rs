//! A flight as the benchmark knows it: the holds that were sent to it, and what became of each.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use pindb_client::{Error, ErrorKind, Outcome};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::client_target::EntityAddress;
use crate::report::{Verification, create_wrong_answer};

/// The example's maximum, so that no hold expires before it is verified.
const LONG_TTL_MS: u64 = 86_400_000;
pub const MIN_SEAT_COUNT: u32 = 180;
const MAX_NEW_SEATS_PER_CALL: u32 = 200_000;
pub const HOLDS_PER_PAGE: usize = 10_000;

/// Returns an error that fails the whole run unless `actual` equals `expected`.
pub fn check_answer<T: PartialEq + std::fmt::Debug>(
    subject: &str,
    entity: &EntityAddress,
    actual: T,
    expected: T,
) -> Result<(), Error> {
    if actual == expected {
        return Ok(());
    }
    let message = format!(
        "{subject} on {}: expected {:.200}, got {:.200}",
        entity.name,
        format!("{expected:?}"),
        format!("{actual:?}")
    );
    Err(create_wrong_answer(message))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    pub seat: u32,
    pub hold_id: String,
    pub passenger: String,
}

pub struct HoldRequest {
    pub hold: Hold,
    pub ttl_ms: u64,
    pub idempotency_key: u128,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Availability {
    pub seat_count: u32,
    pub free_count: u32,
}

/// A system that stores flights: pindb, or a peer that it is compared with.
pub trait Target: Send + Sync {
    fn open_session(self: Arc<Self>, timeout: Duration) -> Rc<dyn FlightSession>;
}

/// One thread's connection to a [`Target`].
#[async_trait::async_trait(?Send)]
pub trait FlightSession {
    /// Makes the seats from 1 to `seat_count` exist.
    async fn add_seats(&self, flight: &EntityAddress, seat_count: u32) -> Result<Availability, Error>;
    /// Grows the flight's data to `size_kb`.
    async fn add_padding(&self, flight: &EntityAddress, size_kb: u64) -> Result<(), Error>;
    /// Returns the new hold's id, or `None` if it was declined.
    async fn hold_seat(&self, flight: &EntityAddress, request: &HoldRequest)
    -> Result<Option<String>, Error>;
    /// Returns the id of the hold on `seat`.
    async fn get_seat_hold(&self, flight: &EntityAddress, seat: u32) -> Result<Option<String>, Error>;
    async fn expire_holds(&self, flight: &EntityAddress) -> Result<(), Error>;
    /// Returns the first [`HOLDS_PER_PAGE`] holds with ids strictly between the bounds, in order.
    async fn list_holds(
        &self,
        flight: &EntityAddress,
        after_id: &str,
        before_id: &str,
    ) -> Result<Vec<Hold>, Error>;
    /// Counts the holds in one snapshot: by the flight's counter, the holds table and the seats table.
    async fn count_holds(&self, flight: &EntityAddress) -> Result<[i64; 3], Error>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HoldState {
    Unknown,
    Acknowledged,
    NotApplied,
}

#[derive(Default)]
struct Ledger {
    /// By seat, from `Flight::first_seat`.
    states: Vec<HoldState>,
    last_acknowledged_seat: Option<u32>,
}

pub struct Flight {
    pub address: EntityAddress,
    pub size_kb: u64,
    run_id: Arc<str>,
    /// The seats from here to `last_seat` were free when the run began. The last is never held.
    first_seat: u32,
    last_seat: u32,
    ledger: Mutex<Ledger>,
}

impl Flight {
    /// Creates the flight or reuses an earlier run's, with free seats for `hold_count` holds.
    pub async fn prepare(
        session: &dyn FlightSession,
        address: EntityAddress,
        run_id: Arc<str>,
        size_kb: u64,
        hold_count: u32,
    ) -> anyhow::Result<Self> {
        let describe = || format!("cannot prepare Flight/{}", address.name);
        let initial_count = hold_count.saturating_add(1).clamp(MIN_SEAT_COUNT, MAX_NEW_SEATS_PER_CALL);
        let Availability { mut seat_count, free_count } =
            session.add_seats(&address, initial_count).await.with_context(describe)?;
        let first_seat = if free_count == seat_count { 1 } else { seat_count + 1 };
        let last_seat = seat_count.max(first_seat.saturating_add(hold_count));
        while seat_count < last_seat {
            seat_count = last_seat.min(seat_count + MAX_NEW_SEATS_PER_CALL);
            session.add_seats(&address, seat_count).await.with_context(describe)?;
        }
        if size_kb > 0 {
            session.add_padding(&address, size_kb).await.with_context(describe)?;
        }
        Ok(Self { address, size_kb, run_id, first_seat, last_seat, ledger: Mutex::default() })
    }

    /// A hold's id rises with its seat, as a UUIDv7 would. Its idempotency key is as random as a UUIDv4.
    fn build_request(&self, seat: u32) -> HoldRequest {
        let hold_id = format!("{}-{seat:010}", self.run_id);
        let idempotency_key = xxh3_128([self.address.name.as_str(), &hold_id].concat().as_bytes());
        let passenger = format!("passenger-{:08x}", idempotency_key as u32);
        HoldRequest { hold: Hold { seat, hold_id, passenger }, ttl_ms: LONG_TTL_MS, idempotency_key }
    }

    /// Holds the next free seat, until the run has ended or for `ttl_ms`, and returns it.
    pub async fn hold_next_seat(
        &self,
        session: &dyn FlightSession,
        ttl_ms: Option<u64>,
    ) -> Result<u32, Error> {
        let index = {
            let states = &mut self.ledger.lock().states;
            if self.first_seat + states.len() as u32 >= self.last_seat {
                return Err(Error::new(
                    ErrorKind::Internal,
                    "sold_out",
                    "the flight has no free seat left",
                    Outcome::NotApplied,
                ));
            }
            states.push(HoldState::Unknown);
            states.len() - 1
        };
        let seat = self.first_seat + index as u32;
        let request = HoldRequest { ttl_ms: ttl_ms.unwrap_or(LONG_TTL_MS), ..self.build_request(seat) };
        let hold_id = session.hold_seat(&self.address, &request).await.inspect_err(|error| {
            if error.outcome == Outcome::NotApplied {
                self.ledger.lock().states[index] = HoldState::NotApplied;
            }
        })?;
        check_answer("a hold of a free seat", &self.address, hold_id, Some(request.hold.hold_id))?;
        let mut ledger = self.ledger.lock();
        ledger.last_acknowledged_seat = Some(seat);
        if ttl_ms.is_none() {
            ledger.states[index] = HoldState::Acknowledged;
        }
        Ok(seat)
    }

    /// Returns the request that was acknowledged last.
    pub fn get_last_acknowledged(&self) -> Option<HoldRequest> {
        let seat = self.ledger.lock().last_acknowledged_seat;
        seat.map(|seat| self.build_request(seat))
    }

    /// Reads the seat that was held last, which a linearizable read must show, or else a free one.
    pub async fn read_seat(&self, session: &dyn FlightSession) -> Result<(), Error> {
        let (seat, expected) = self
            .get_last_acknowledged()
            .map_or((self.last_seat, None), |request| (request.hold.seat, Some(request.hold.hold_id)));
        check_answer(
            "a read of a seat",
            &self.address,
            session.get_seat_hold(&self.address, seat).await?,
            expected,
        )
    }

    pub fn has_holds(&self) -> bool {
        !self.ledger.lock().states.is_empty()
    }

    /// Compares the database with the ledger. No call to this flight may be in flight.
    pub async fn verify(&self, session: &dyn FlightSession) -> anyhow::Result<Verification> {
        let describe = || format!("cannot verify Flight/{}", self.address.name);
        let (mut stored, before_id) = (Vec::<Hold>::new(), format!("{}.", self.run_id));
        loop {
            let after_id = stored.last().map_or(&*self.run_id, |hold| &hold.hold_id);
            let page =
                session.list_holds(&self.address, after_id, &before_id).await.with_context(describe)?;
            let is_last_page = page.len() < HOLDS_PER_PAGE;
            stored.extend(page);
            if is_last_page {
                break;
            }
        }
        let mut verification = self.compare_holds(&stored);
        let counts = session.count_holds(&self.address).await.with_context(describe)?;
        if counts != [counts[0]; 3] {
            verification.add_violation(format!(
                "{}: the counter, holds and seats disagree: {counts:?}",
                self.address.name
            ));
        }
        Ok(verification)
    }

    fn compare_holds(&self, stored: &[Hold]) -> Verification {
        let (states, name) = (&self.ledger.lock().states, &self.address.name);
        let mut verification = Verification { entity_count: 1, ..Verification::default() };
        let mut is_stored = vec![false; states.len()];
        for hold in stored {
            match is_stored.get_mut(hold.seat.wrapping_sub(self.first_seat) as usize) {
                Some(is_stored) if !*is_stored && *hold == self.build_request(hold.seat).hold => {
                    *is_stored = true
                }
                _ => verification.add_violation(format!("{name}: {hold:?} is stored but was never sent")),
            }
        }
        for ((seat, state), is_stored) in (self.first_seat..).zip(states).zip(is_stored) {
            match (state, is_stored) {
                (HoldState::Acknowledged, true) => verification.verified_write_count += 1,
                (HoldState::Acknowledged, false) => verification
                    .add_violation(format!("{name}: the acknowledged hold of seat {seat} is lost")),
                (HoldState::NotApplied, true) => verification
                    .add_violation(format!("{name}: the not_applied hold of seat {seat} is stored")),
                (HoldState::NotApplied, false) => verification.verified_refusal_count += 1,
                (HoldState::Unknown, _) => {}
            }
        }
        verification
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verification_finds_lost_refused_altered_and_unsent_holds() {
        let states = vec![HoldState::Acknowledged, HoldState::NotApplied, HoldState::Unknown];
        let flight = Flight {
            address: EntityAddress::new("Flight", "MF1"),
            size_kb: 0,
            run_id: "run".into(),
            first_seat: 10,
            last_seat: 20,
            ledger: Mutex::new(Ledger { states, last_acknowledged_seat: None }),
        };
        let count_violations = |seats: &[u32]| {
            let stored: Vec<Hold> = seats.iter().map(|seat| flight.build_request(*seat).hold).collect();
            flight.compare_holds(&stored).violation_count
        };
        assert_eq!([&[10][..], &[10, 12]].map(count_violations), [0; 2]);
        assert_eq!([&[][..], &[10, 11], &[10, 13], &[9, 10], &[10, 10]].map(count_violations), [1; 5]);
        let altered = Hold { passenger: "other".to_owned(), ..flight.build_request(10).hold };
        assert_eq!(flight.compare_holds(&[altered]).violation_count, 2);
    }
}
