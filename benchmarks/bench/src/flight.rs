//! A flight as the benchmark knows it: the holds that were sent to it, and what became of each.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use pindb_client::{Error, ErrorKind, Outcome};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::client_target::EntityAddress;
use crate::report::{Verification, create_wrong_answer};

/// The example's maximum, so that no hold expires before it is verified.
const LONG_TTL_MS: u64 = 86_400_000;
/// A hold that still exists this long after its expiry is a violation.
pub const MAX_EXPIRY_DELAY: Duration = Duration::from_secs(120);
pub const MIN_SEAT_COUNT: u32 = 180;
const MAX_NEW_SEATS_PER_CALL: u32 = 200_000;
pub const HOLDS_PER_PAGE: usize = 10_000;
/// The digits of a ULID, in ascending order.
const BASE_32_DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
/// A hold id has the 26 digits of a ULID: a random prefix of its flight and run, its index, and a random suffix.
const PREFIX_DIGITS: usize = 7;
const INDEX_DIGITS: usize = 6;
const SUFFIX_DIGITS: usize = 13;
const MAX_HOLD_COUNT: usize = (1 << (5 * INDEX_DIGITS)) - 1;

/// Returns the last `digit_count` digits of `value`.
fn format_base_32(value: u128, digit_count: usize) -> impl Iterator<Item = char> {
    (0..digit_count).rev().map(move |index| char::from(BASE_32_DIGITS[(value >> (5 * index)) as usize % 32]))
}

fn parse_hold_index(hold_id: &str) -> Option<usize> {
    hold_id.as_bytes().get(PREFIX_DIGITS..PREFIX_DIGITS + INDEX_DIGITS)?.iter().try_fold(0, |index, digit| {
        Some(32 * index + BASE_32_DIGITS.iter().position(|candidate| candidate == digit)?)
    })
}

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

#[derive(Clone, Copy)]
struct Acknowledgement {
    hold_index: usize,
    sent_at: Instant,
    received_at: Instant,
}

#[derive(Default)]
struct Ledger {
    /// By hold index, which counts the holds that were sent.
    states: Vec<HoldState>,
    /// With `Flight::hold_ttl`, the send times of the last holds in `states`, which await verification.
    unverified_send_times: VecDeque<Instant>,
    last_acknowledgement: Option<Acknowledgement>,
    /// Of the holds that outlast the run, in ascending order.
    acknowledgement_times: Vec<Instant>,
}

pub struct Flight {
    pub address: EntityAddress,
    pub size_kb: u64,
    /// The seed of the hold ids, names and idempotency keys. It differs for each flight and run.
    seed: u128,
    /// The seats from here to `last_seat` were free when the run began. The last is never held.
    first_seat: u32,
    last_seat: u32,
    /// The seats that earlier runs had taken when this one began.
    initial_taken_count: u32,
    /// If set, holds expire after this time, and the seats are reused in a cycle.
    hold_ttl: Option<Duration>,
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
        hold_ttl: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let describe = || format!("cannot prepare Flight/{}", address.name);
        let initial_count = hold_count.saturating_add(1).clamp(MIN_SEAT_COUNT, MAX_NEW_SEATS_PER_CALL);
        let Availability { mut seat_count, free_count } =
            session.add_seats(&address, initial_count).await.with_context(describe)?;
        let initial_taken_count = seat_count - free_count;
        let first_seat = if free_count == seat_count { 1 } else { seat_count + 1 };
        let last_seat = seat_count.max(first_seat.saturating_add(hold_count));
        while seat_count < last_seat {
            seat_count = last_seat.min(seat_count + MAX_NEW_SEATS_PER_CALL);
            session.add_seats(&address, seat_count).await.with_context(describe)?;
        }
        if size_kb > 0 {
            session.add_padding(&address, size_kb).await.with_context(describe)?;
        }
        let seed = xxh3_128([&run_id, address.name.as_str()].concat().as_bytes());
        Ok(Self {
            address,
            size_kb,
            seed,
            first_seat,
            last_seat,
            initial_taken_count,
            hold_ttl,
            ledger: Mutex::default(),
        })
    }

    /// A hold's id rises with its index, as a ULID would. Its idempotency key is as random as a UUIDv4.
    fn build_request(&self, hold_index: usize) -> HoldRequest {
        let mut hold_id = self.format_hold_id_bound(hold_index);
        let random_bits = xxh3_128(hold_id.as_bytes()) ^ self.seed;
        hold_id.extend(format_base_32(random_bits, SUFFIX_DIGITS));
        let seat = self.first_seat + (hold_index % (self.last_seat - self.first_seat) as usize) as u32;
        let ttl_ms = self.hold_ttl.map_or(LONG_TTL_MS, |ttl| ttl.as_millis() as u64);
        let idempotency_key = xxh3_128([self.address.name.as_str(), &hold_id].concat().as_bytes());
        let passenger = format!("passenger-{:08x}", (random_bits >> 96) as u32);
        HoldRequest { hold: Hold { seat, hold_id, passenger }, ttl_ms, idempotency_key }
    }

    /// Returns the start of a hold's id, which sorts between that id and those of all earlier holds.
    fn format_hold_id_bound(&self, hold_index: usize) -> String {
        format_base_32(self.seed, PREFIX_DIGITS)
            .chain(format_base_32(hold_index as u128, INDEX_DIGITS))
            .collect()
    }

    fn may_have_expired(&self, sent_at: Instant) -> bool {
        // The owner's clock may be ahead of the one that set the expiry time.
        self.hold_ttl.is_some_and(|ttl| sent_at.elapsed() + Duration::from_secs(1) >= ttl)
    }

    /// Holds the next free seat, for the flight's usual time or for `ttl_ms`, and returns it.
    pub async fn hold_next_seat(
        &self,
        session: &dyn FlightSession,
        ttl_ms: Option<u64>,
    ) -> Result<u32, Error> {
        let sent_at = Instant::now();
        let index = {
            let Ledger { states, unverified_send_times, .. } = &mut *self.ledger.lock();
            if self.hold_ttl.is_some() {
                unverified_send_times.push_back(sent_at);
            } else if self.first_seat + states.len() as u32 >= self.last_seat {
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
        let mut request = self.build_request(index);
        request.ttl_ms = ttl_ms.unwrap_or(request.ttl_ms);
        let hold_id = session.hold_seat(&self.address, &request).await.inspect_err(|error| {
            if error.outcome == Outcome::NotApplied {
                self.ledger.lock().states[index] = HoldState::NotApplied;
            }
        })?;
        check_answer("a hold of a free seat", &self.address, hold_id, Some(request.hold.hold_id))?;
        let mut ledger = self.ledger.lock();
        ledger.last_acknowledgement =
            Some(Acknowledgement { hold_index: index, sent_at, received_at: Instant::now() });
        if ttl_ms.is_none() {
            ledger.states[index] = HoldState::Acknowledged;
            ledger.acknowledgement_times.extend(self.hold_ttl.is_none().then(Instant::now));
        }
        Ok(request.hold.seat)
    }

    /// Returns the request that was acknowledged last, unless half of its `hold_ttl` has passed.
    pub fn get_last_acknowledged(&self) -> Option<HoldRequest> {
        let last = self.ledger.lock().last_acknowledgement?;
        let is_recent = self.hold_ttl.is_none_or(|ttl| last.sent_at.elapsed() < ttl / 2);
        is_recent.then(|| self.build_request(last.hold_index))
    }

    /// Reads the seat that was held last, which a linearizable read must show until it expires, or else a free one.
    pub async fn read_seat(&self, session: &dyn FlightSession) -> Result<(), Error> {
        let last = self.ledger.lock().last_acknowledgement;
        let hold = last.map(|last| self.build_request(last.hold_index).hold);
        let must_have_expired = last
            .zip(self.hold_ttl)
            .is_some_and(|(last, ttl)| last.received_at.elapsed() > ttl + MAX_EXPIRY_DELAY);
        let seat = hold.as_ref().map_or(self.last_seat, |hold| hold.seat);
        let actual = session.get_seat_hold(&self.address, seat).await?;
        let has_expired = must_have_expired
            || actual.is_none() && last.is_some_and(|last| self.may_have_expired(last.sent_at));
        let expected = hold.filter(|_| !has_expired).map(|hold| hold.hold_id);
        check_answer("a read of a seat", &self.address, actual, expected)
    }

    /// The fewest and the most seats that are taken in any state since `time`.
    pub(crate) fn bound_taken_count(&self, time: Option<Instant>) -> (u32, u32) {
        let ledger = self.ledger.lock();
        let acknowledged_count = ledger.acknowledgement_times.partition_point(|other| Some(*other) < time);
        (acknowledged_count as u32, self.initial_taken_count + ledger.states.len() as u32)
    }

    pub fn has_holds(&self) -> bool {
        !self.ledger.lock().states.is_empty()
    }

    /// Compares the database with the ledger. No call to this flight may be in flight.
    pub async fn verify(&self, session: &dyn FlightSession) -> anyhow::Result<Verification> {
        let describe = || format!("cannot verify Flight/{}", self.address.name);
        let mut verification = match self.hold_ttl {
            Some(_) => self.verify_new_holds(session, Duration::ZERO).await,
            None => {
                let stored = self.list_holds(session, 0, MAX_HOLD_COUNT).await.with_context(describe)?;
                self.compare_holds(0, &self.ledger.lock().states, &stored)
            }
        };
        verification.entity_count = 1;
        let counts = session.count_holds(&self.address).await.with_context(describe)?;
        if counts != [counts[0]; 3] {
            verification.add_violation(format!(
                "{}: the counter, holds and seats disagree: {counts:?}",
                self.address.name
            ));
        }
        Ok(verification)
    }

    /// With `hold_ttl`, verifies the holds that were sent at least `min_age` ago and that no earlier call has
    /// verified. If the database cannot be read before they expire, the flight counts as unverified.
    pub async fn verify_new_holds(&self, session: &dyn FlightSession, min_age: Duration) -> Verification {
        let (first_index, states, first_sent_at) = {
            let Ledger { states, unverified_send_times: send_times, .. } = &mut *self.ledger.lock();
            let first_index = states.len() - send_times.len();
            let due_count = send_times.partition_point(|sent_at| sent_at.elapsed() >= min_age);
            let states = states[first_index..][..due_count].to_vec();
            let first_sent_at = (send_times.drain(..due_count).zip(&states))
                .find_map(|(sent_at, state)| (*state == HoldState::Acknowledged).then_some(sent_at));
            (first_index, states, first_sent_at)
        };
        if states.is_empty() {
            return Verification::default();
        }
        match self.list_holds(session, first_index, states.len()).await {
            Ok(stored) if !first_sent_at.is_some_and(|sent_at| self.may_have_expired(sent_at)) => {
                self.compare_holds(first_index, &states, &stored)
            }
            _ => Verification { unverified_entity_count: 1, ..Verification::default() },
        }
    }

    async fn list_holds(
        &self,
        session: &dyn FlightSession,
        first_index: usize,
        hold_count: usize,
    ) -> Result<Vec<Hold>, Error> {
        let [after_id, before_id] =
            [first_index, first_index + hold_count].map(|index| self.format_hold_id_bound(index));
        let mut stored = Vec::<Hold>::new();
        loop {
            let after_id = stored.last().map_or(&after_id, |hold| &hold.hold_id);
            let page = session.list_holds(&self.address, after_id, &before_id).await?;
            let is_last_page = page.len() < HOLDS_PER_PAGE;
            stored.extend(page);
            if is_last_page {
                return Ok(stored);
            }
        }
    }

    /// Compares `stored` with the `states` of the holds from `first_index` on.
    fn compare_holds(&self, first_index: usize, states: &[HoldState], stored: &[Hold]) -> Verification {
        let (name, mut verification) = (&self.address.name, Verification::default());
        let mut is_stored = vec![false; states.len()];
        let find_offset = |hold: &Hold| {
            let hold_index = parse_hold_index(&hold.hold_id)?;
            hold_index.checked_sub(first_index).filter(|_| *hold == self.build_request(hold_index).hold)
        };
        for hold in stored {
            match find_offset(hold).and_then(|offset| is_stored.get_mut(offset)) {
                Some(is_stored) if !*is_stored => *is_stored = true,
                _ => verification.add_violation(format!("{name}: {hold:?} is stored but was never sent")),
            }
        }
        for ((hold_index, state), is_stored) in (first_index..).zip(states).zip(is_stored) {
            let build_hold = || self.build_request(hold_index).hold;
            match (state, is_stored) {
                (HoldState::Acknowledged, true) => verification.verified_write_count += 1,
                (HoldState::Acknowledged, false) => {
                    verification.add_violation(format!("{name}: the acknowledged {:?} is lost", build_hold()))
                }
                (HoldState::NotApplied, true) => verification
                    .add_violation(format!("{name}: the not_applied {:?} is stored", build_hold())),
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
        let states = [HoldState::Acknowledged, HoldState::NotApplied, HoldState::Unknown];
        let flight = Flight {
            address: EntityAddress::new("Flight", "MF1"),
            size_kb: 0,
            seed: 1,
            first_seat: 10,
            last_seat: 20,
            initial_taken_count: 0,
            hold_ttl: None,
            ledger: Mutex::default(),
        };
        // From hold index 29, the ten seats are in their third and fourth cycle.
        for first_index in [1, 29] {
            let build_hold = |offset: &isize| flight.build_request((first_index + offset) as usize).hold;
            let compare_holds =
                |stored: &[Hold]| flight.compare_holds(first_index as usize, &states, stored).violation_count;
            let count_violations =
                |offsets: &[isize]| compare_holds(&Vec::from_iter(offsets.iter().map(build_hold)));
            assert_eq!([&[0][..], &[0, 2]].map(count_violations), [0; 2]);
            assert_eq!([&[][..], &[0, 1], &[0, 3], &[-1, 0], &[0, 0]].map(count_violations), [1; 5]);
            // A later hold of the same seat does not replace the acknowledged one.
            assert_eq!(build_hold(&10).seat, build_hold(&0).seat);
            assert_eq!(count_violations(&[10]), 2);
            assert_eq!(compare_holds(&[Hold { passenger: "other".to_owned(), ..build_hold(&0) }]), 2);
        }
    }
}
