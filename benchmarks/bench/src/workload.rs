//! The seat hold workload: its flights, its streams of calls and its verification.

use std::cell::Cell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use parking_lot::Mutex;
use pindb_client::Error;
use rand_distr::{Distribution, Zipf};

use crate::client_target::{EntityAddress, SETUP_TIMEOUT};
use crate::flight::{Flight, FlightSession, MAX_EXPIRY_DELAY, MIN_SEAT_COUNT, Target, check_answer};
use crate::generator::{Pace, Sample, Stream};
use crate::progress::run_per_entity;
use crate::report::Verification;

/// Sizes in kilobytes, and how many of 30,000 cold flights have at least that size.
const SIZE_MIX: [(u64, usize); 4] = [(1_000_000, 1), (5_000, 100), (250, 1_000), (50, 30_000)];
const SHORT_TTL_MS: u64 = 20;
/// The surrounding traffic, in calls per second.
const READ_RATE: f64 = 300.0;
const REPEAT_RATE: f64 = 30.0;
const EXPIRY_RATE: f64 = 10.0;
const CREATION_RATE: f64 = 10.0;
/// An expiring hold is verified from this age, when it is normally archived. Cold flights are visited in cycles of this length.
const VERIFICATION_DELAY: Duration = Duration::from_secs(25);
/// Verifications of each hot flight per second, which are frequent so that each is short.
const HOT_VERIFICATION_RATE: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlightGroup {
    Hot,
    Cold,
    /// Flights on the hosts that survive a fault.
    Survivor,
    Expiring,
    /// Flights that the run creates.
    New,
}

#[derive(Clone, Debug)]
pub struct WorkloadConfig {
    pub hot_pace: Pace,
    pub cold_pace: Pace,
    pub hot_hold_timeout: Duration,
    /// The timeout of every other stream's calls.
    pub timeout: Duration,
    /// The exponent of the Zipf distribution of calls over the cold flights. With 0 it is uniform.
    pub cold_skew: f64,
    pub hot_flight_count: usize,
    pub cold_flight_count: usize,
    /// These get the cold flights' pace.
    pub survivor_flight_count: usize,
    /// Caps the size mix. With 0 no flight is padded.
    pub max_size_kb: u64,
    /// Closed-loop streams get seats for this many holds per second.
    pub max_closed_loop_rate: f64,
    /// Whether reads, declined holds, retries, expiry and new flights run beside the holds.
    pub has_surrounding_traffic: bool,
    /// Replaces the rate of cold reads that `has_surrounding_traffic` selects.
    pub cold_read_rate: Option<f64>,
    /// The same for hot reads.
    pub hot_read_rate: Option<f64>,
    /// The duration of the warm-up and the measurement together.
    pub duration: Duration,
    /// The number of hosts that own the flights.
    pub host_count: usize,
    /// Once this file exists, no more cold flights are prepared.
    pub start_file: Option<PathBuf>,
    /// See `Options::hold_ttl`.
    pub hold_ttl: Option<Duration>,
}

/// Returns an identifier that is unique to a run and rises with time.
pub fn generate_run_id() -> Arc<str> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    format!("{:011x}{:04x}", now.as_millis(), rand::random::<u16>()).into()
}

impl WorkloadConfig {
    /// Returns a count of calls that a run practically never exceeds, for a flight that gets `share` of a stream.
    /// With `hold_ttl`, it covers only the time until a seat is free again.
    pub(crate) fn estimate_max_calls(&self, pace: Pace, share: f64) -> u32 {
        let rate = match pace {
            Pace::Open { rate_per_second } => rate_per_second,
            Pace::Closed { .. } => self.max_closed_loop_rate,
        };
        let reuse_interval = self.hold_ttl.map_or(Duration::MAX, |ttl| self.timeout + ttl + MAX_EXPIRY_DELAY);
        let mean = rate * self.duration.min(reuse_interval).as_secs_f64() * share;
        (mean + 8.0 * mean.sqrt() + 16.0) as u32
    }

    fn get_cold_size_kb(&self, index: usize) -> u64 {
        let size_class =
            SIZE_MIX.into_iter().find(|(_, count)| index < self.cold_flight_count * count / 30_000);
        size_class.map_or(0, |(size_kb, _)| size_kb.min(self.max_size_kb))
    }
}

pub struct Workload {
    pub target: Arc<dyn Target>,
    pub(crate) config: WorkloadConfig,
    pub hot_flights: Vec<Flight>,
    pub cold_flights: Vec<Flight>,
    survivor_flights: Vec<Flight>,
    expiring_flights: Vec<Flight>,
    unused_addresses: Mutex<Vec<EntityAddress>>,
    created_addresses: Mutex<Vec<EntityAddress>>,
    last_cold_index: AtomicUsize,
    /// Wrong answers, and the expiring holds that were verified during the run.
    verification: Mutex<Verification>,
    cold_verification_count: AtomicUsize,
    /// From this time on, only a tenth of the scheduled hot holds are sent.
    pub(crate) overload_end_time: OnceLock<Instant>,
}

fn choose_flight(flights: &[Flight]) -> &Flight {
    &flights[rand::random_range(0..flights.len())]
}

impl Workload {
    /// Creates the flights. `locate_flights` returns that many addresses for a group, with a label in their names.
    pub async fn prepare(
        target: Arc<dyn Target>,
        config: WorkloadConfig,
        locate_flights: impl AsyncFn(FlightGroup, &str, usize) -> anyhow::Result<Vec<EntityAddress>>,
    ) -> anyhow::Result<Arc<Self>> {
        let (session, run_id) = (target.clone().open_session(SETUP_TIMEOUT), generate_run_id());
        let prepare_group = async |group: FlightGroup, label: &str, count: usize, pace: Pace| {
            let is_cut_short = |index: usize| {
                group == FlightGroup::Cold
                    && index > 0
                    && config.start_file.as_ref().is_some_and(|path| path.exists())
            };
            let addresses = locate_flights(group, label, count).await?.into_iter().enumerate();
            let skew = if group == FlightGroup::Cold { config.cold_skew } else { 0.0 };
            let get_weight = |index: usize| (index as f64 + 1.0).powf(-skew);
            let total_weight: f64 = (0..count).map(get_weight).sum();
            let flights =
                addresses.take_while(|(index, _)| !is_cut_short(*index)).map(async |(index, address)| {
                    let size_kb = if group == FlightGroup::Cold { config.get_cold_size_kb(index) } else { 0 };
                    let hold_count = config.estimate_max_calls(pace, get_weight(index) / total_weight);
                    Ok((
                        index,
                        Flight::prepare(
                            &*session,
                            address,
                            run_id.clone(),
                            size_kb,
                            hold_count,
                            config.hold_ttl,
                        )
                        .await?,
                    ))
                });
            let mut flights = run_per_entity("preparing", config.host_count, flights).await?;
            flights.sort_unstable_by_key(|(index, _)| *index);
            anyhow::Ok(flights.into_iter().map(|(_, flight)| flight).collect::<Vec<_>>())
        };
        let (expiring_count, new_count) = match config.has_surrounding_traffic {
            true if config.hold_ttl.is_some() => (16, 0),
            true => {
                (16, config.estimate_max_calls(Pace::Open { rate_per_second: CREATION_RATE }, 1.0) as usize)
            }
            false => (0, 0),
        };
        // Cold flights are reused because they are slow to fill. Hot flights are new, so that runs are alike.
        Ok(Arc::new(Self {
            cold_flights: prepare_group(
                FlightGroup::Cold,
                "cold",
                config.cold_flight_count,
                config.cold_pace,
            )
            .await?,
            hot_flights: prepare_group(
                FlightGroup::Hot,
                &format!("hot-{run_id}"),
                config.hot_flight_count,
                config.hot_pace,
            )
            .await?,
            survivor_flights: prepare_group(
                FlightGroup::Survivor,
                "survivor",
                config.survivor_flight_count,
                config.cold_pace,
            )
            .await?,
            expiring_flights: prepare_group(
                FlightGroup::Expiring,
                "expiring",
                expiring_count,
                Pace::Open { rate_per_second: EXPIRY_RATE },
            )
            .await?,
            unused_addresses: Mutex::new(
                locate_flights(FlightGroup::New, &format!("new-{run_id}"), new_count).await?,
            ),
            created_addresses: Mutex::default(),
            last_cold_index: 0.into(),
            verification: Mutex::default(),
            cold_verification_count: 0.into(),
            overload_end_time: OnceLock::new(),
            target,
            config,
        }))
    }

    /// Builds a stream whose wrong answers fail the verification.
    pub fn build_stream<F: Future<Output = Result<Sample, Error>> + 'static>(
        self: &Arc<Self>,
        name: &str,
        pace: Pace,
        operation: fn(Arc<Self>, Rc<dyn FlightSession>) -> F,
    ) -> Stream {
        let (workload, target) = (self.clone(), self.target.clone());
        let timeout = if name == "hot_hold" { self.config.hot_hold_timeout } else { self.config.timeout };
        let run_operation = move |session| {
            let workload = workload.clone();
            async move {
                operation(workload.clone(), session).await.inspect_err(|error| workload.inspect_error(error))
            }
        };
        Stream::new(name, pace, move || target.clone().open_session(timeout), run_operation)
    }

    pub(crate) fn inspect_error(&self, error: &Error) {
        self.verification.lock().inspect_error(error);
    }

    pub fn build_streams(self: &Arc<Self>) -> Vec<Stream> {
        let WorkloadConfig { hot_pace, cold_pace, has_surrounding_traffic, .. } = self.config;
        let surround =
            |rate: f64| Pace::Open { rate_per_second: if has_surrounding_traffic { rate } else { 0.0 } };
        let select_read_pace = |rate: Option<f64>| {
            rate.map_or(surround(READ_RATE), |rate_per_second| Pace::Open { rate_per_second })
        };
        let mut streams = Vec::new();
        if !self.hot_flights.is_empty() {
            streams.push(self.build_stream("hot_hold", hot_pace, Self::hold_hot_seat));
            let read_pace = select_read_pace(self.config.hot_read_rate);
            streams.push(self.build_stream("hot_read", read_pace, Self::read_hot_seat));
        }
        if !self.cold_flights.is_empty() {
            streams.push(self.build_stream("cold_hold", cold_pace, Self::hold_cold_seat));
            let read_pace = select_read_pace(self.config.cold_read_rate);
            streams.push(self.build_stream("cold_read", read_pace, Self::read_cold_seat));
        }
        if !self.survivor_flights.is_empty() {
            streams.push(self.build_stream("survivor_hold", cold_pace, Self::hold_survivor_seat));
        }
        streams.extend([
            self.build_stream("declined", surround(REPEAT_RATE), Self::hold_taken_seat),
            self.build_stream("retry", surround(REPEAT_RATE), Self::retry_hold),
            self.build_stream("expiry", surround(EXPIRY_RATE), Self::expire_hold),
        ]);
        if self.config.hold_ttl.is_some() {
            let [hot_pace, cold_pace] = [
                self.hot_flights.len() as f64 * HOT_VERIFICATION_RATE,
                self.cold_flights.len() as f64 / VERIFICATION_DELAY.as_secs_f64(),
            ]
            .map(|rate_per_second| Pace::Open { rate_per_second });
            streams.push(self.build_stream("hot_verify", hot_pace, Self::verify_hot_holds));
            streams.push(self.build_stream("cold_verify", cold_pace, Self::verify_cold_holds));
        } else {
            streams.push(self.build_stream("creation", surround(CREATION_RATE), Self::create_flight));
        }
        streams
    }

    async fn verify_hot_holds(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        Ok(self.verify_new_holds(choose_flight(&self.hot_flights), &*session).await)
    }

    async fn verify_cold_holds(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let index = self.cold_verification_count.fetch_add(1, Ordering::Relaxed) % self.cold_flights.len();
        Ok(self.verify_new_holds(&self.cold_flights[index], &*session).await)
    }

    async fn verify_new_holds(&self, flight: &Flight, session: &dyn FlightSession) -> Sample {
        let verification = flight.verify_new_holds(session, VERIFICATION_DELAY).await;
        let sample = if verification.verified_write_count > 0 { Sample::Elapsed } else { Sample::Skipped };
        self.verification.lock().merge(verification);
        sample
    }

    pub async fn hold_hot_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let has_overload_ended = self.overload_end_time.get().is_some_and(|time| Instant::now() >= *time);
        if has_overload_ended && !rand::random_ratio(1, 10) {
            return Ok(Sample::Skipped);
        }
        choose_flight(&self.hot_flights).hold_next_seat(&*session, None).await.map(|_| Sample::Elapsed)
    }

    pub(crate) fn choose_cold_index(&self) -> usize {
        let ranks = Zipf::new(self.cold_flights.len() as f64, self.config.cold_skew);
        let rank =
            ranks.expect("there are cold flights, and cold_skew is not negative").sample(&mut rand::rng());
        (rank as usize).min(self.cold_flights.len()) - 1
    }

    pub async fn hold_cold_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let index = self.choose_cold_index();
        self.cold_flights[index].hold_next_seat(&*session, None).await?;
        self.last_cold_index.store(index, Ordering::Relaxed);
        Ok(Sample::Elapsed)
    }

    async fn hold_survivor_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        choose_flight(&self.survivor_flights).hold_next_seat(&*session, None).await.map(|_| Sample::Elapsed)
    }

    pub async fn read_hot_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        choose_flight(&self.hot_flights).read_seat(&*session).await.map(|()| Sample::Elapsed)
    }

    pub async fn read_cold_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        self.cold_flights[self.choose_cold_index()].read_seat(&*session).await.map(|()| Sample::Elapsed)
    }

    fn choose_recent_flight(&self) -> Option<&Flight> {
        let cold_flight = self.cold_flights.get(self.last_cold_index.load(Ordering::Relaxed));
        cold_flight.filter(|_| rand::random()).or(self.hot_flights.first())
    }

    pub async fn hold_taken_seat(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let Some(flight) = self.choose_recent_flight() else { return Ok(Sample::Skipped) };
        let Some(mut request) = flight.get_last_acknowledged() else { return Ok(Sample::Skipped) };
        request.hold.hold_id.push_str("-second");
        request.idempotency_key = rand::random();
        check_answer(
            "a hold of a taken seat",
            &flight.address,
            session.hold_seat(&flight.address, &request).await?,
            None,
        )?;
        Ok(Sample::Elapsed)
    }

    /// Repeats an acknowledged hold with its key. If the method ran again, it would decline the hold.
    pub async fn retry_hold(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let Some(flight) = self.choose_recent_flight() else { return Ok(Sample::Skipped) };
        let Some(request) = flight.get_last_acknowledged() else { return Ok(Sample::Skipped) };
        let hold_id = session.hold_seat(&flight.address, &request).await?;
        check_answer("a retried hold", &flight.address, hold_id, Some(request.hold.hold_id))?;
        Ok(Sample::Elapsed)
    }

    /// Holds a seat briefly, times the call that expires the hold, and checks that the seat is free again.
    async fn expire_hold(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let flight = choose_flight(&self.expiring_flights);
        let seat = flight.hold_next_seat(&*session, Some(SHORT_TTL_MS)).await?;
        tokio::time::sleep(Duration::from_millis(10 * SHORT_TTL_MS)).await;
        let start = Instant::now();
        session.expire_holds(&flight.address).await?;
        let latency = start.elapsed();
        check_answer(
            "an expired hold",
            &flight.address,
            session.get_seat_hold(&flight.address, seat).await?,
            None,
        )?;
        Ok(Sample::Measured(latency))
    }

    async fn create_flight(self: Arc<Self>, session: Rc<dyn FlightSession>) -> Result<Sample, Error> {
        let Some(address) = self.unused_addresses.lock().pop() else { return Ok(Sample::Skipped) };
        let availability = session.add_seats(&address, MIN_SEAT_COUNT).await?;
        check_answer("the free seats of a new flight", &address, availability.free_count, MIN_SEAT_COUNT)?;
        self.created_addresses.lock().push(address);
        Ok(Sample::Elapsed)
    }

    /// Checks every flight that the run wrote to against its database.
    pub async fn verify(&self) -> anyhow::Result<Verification> {
        let session = self.target.clone().open_session(SETUP_TIMEOUT);
        let groups = [&self.hot_flights, &self.cold_flights, &self.survivor_flights, &self.expiring_flights];
        let flights: Vec<&Flight> =
            groups.into_iter().flatten().filter(|flight| flight.has_holds()).collect();
        let created_addresses = self.created_addresses.lock().clone();
        let flight_checks = flights.iter().map(|flight| flight.verify(&*session).left_future());
        let creation_checks =
            created_addresses.iter().map(|address| verify_creation(&*session, address).right_future());
        // An unreachable entity takes minutes to fail, so after the first the others are not tried.
        let has_failed = Cell::new(false);
        let checks = flight_checks.chain(creation_checks).map(async |check| {
            if !has_failed.get() {
                match check.await {
                    Ok(verification) => return Ok(verification),
                    Err(error) if !has_failed.replace(true) => eprintln!("{error:#}"),
                    Err(_) => {}
                }
            }
            Ok(Verification { unverified_entity_count: 1, ..Verification::default() })
        });
        let mut verification = self.verification.lock().clone();
        for entity_verification in run_per_entity("verifying", self.config.host_count, checks).await? {
            verification.merge(entity_verification);
        }
        Ok(verification)
    }
}

async fn verify_creation(
    session: &dyn FlightSession,
    address: &EntityAddress,
) -> anyhow::Result<Verification> {
    let mut verification = Verification { entity_count: 1, ..Verification::default() };
    if session.add_seats(address, 1).await?.seat_count != MIN_SEAT_COUNT {
        verification.add_violation(format!("{}: the acknowledged creation is lost", address.name));
    }
    Ok(verification)
}
