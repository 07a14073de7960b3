//! Searches: reads of a flight's availability with bounded staleness, from every site. Each answer is checked against
//! the rules L1 to L3 of docs/guarantees.md, as far as its count of taken seats can show them.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_client::{CallResponse, ClientConfig, Error};
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::client_target::{ClientSession, ClientTarget, SETUP_TIMEOUT};
use crate::flight::{Availability, Flight, check_answer};
use crate::generator::{Pace, Sample, Stream};
use crate::placement::Placement;
use crate::report::{Report, create_wrong_answer};
use crate::workload::{Workload, generate_run_id};

/// How often each site holds a seat and then reads it.
const OWN_WRITE_RATE: f64 = 2.0;

/// What a search has returned.
#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    sequence: u64,
    taken_count: u32,
}

/// `previous` is the latest state that the client had seen when it sent the search. `min_count` holds were acknowledged
/// earlier than the staleness bound, and `max_count` had been sent when the answer arrived. No hold ends during a run.
fn find_violation(
    actual: Observation,
    previous: Observation,
    min_count: u32,
    max_count: u32,
) -> Option<&'static str> {
    if actual.sequence < previous.sequence {
        Some("L2: it precedes a state that the client has seen")
    } else if actual.taken_count > max_count
        || actual.taken_count < previous.taken_count
        || u64::from(actual.taken_count - previous.taken_count) > actual.sequence - previous.sequence
    {
        Some("L1: no prefix of the flight's commits with that sequence has that count")
    } else {
        (actual.taken_count < min_count)
            .then_some("L3: it lacks a hold that is older than the staleness bound")
    }
}

/// One generator thread's client in one site.
struct SearchSession {
    session: Rc<ClientSession>,
    max_staleness: Duration,
    /// By the flight's index. Like the client's own cache of sequences, it has at most `MAX_OBSERVATIONS`.
    observations: RefCell<HashMap<usize, Observation>>,
}

const MAX_OBSERVATIONS: usize = 30_000;

impl SearchSession {
    async fn search_flight(&self, flight: &Flight, index: usize) -> Result<Sample, Error> {
        let previous = self.observations.borrow().get(&index).copied().unwrap_or_default();
        let start_time = Instant::now();
        let CallResponse::<Availability> { result, sequence } =
            self.session.read_stale(&flight.address, "getAvailability", [(); 0], self.max_staleness).await?;
        let actual = Observation { sequence, taken_count: result.seat_count - result.free_count };
        let (min_count, max_count) = flight.bound_taken_count(start_time.checked_sub(self.max_staleness));
        if let Some(violation) = find_violation(actual, previous, min_count, max_count) {
            return Err(create_wrong_answer(format!(
                "a search of {} breaks {violation}: {actual:?} after {previous:?}, expected {min_count} to {max_count} seats",
                flight.address.name
            )));
        }
        let mut observations = self.observations.borrow_mut();
        if observations.len() >= MAX_OBSERVATIONS {
            observations.clear();
        }
        let latest = observations.entry(index).or_default();
        *latest = std::cmp::max_by_key(*latest, actual, |observation| observation.sequence);
        Ok(Sample::Elapsed)
    }

    /// Times a stale read that directly follows the client's own write, which it must show (L2).
    async fn read_own_hold(&self, flight: &Flight) -> Result<Sample, Error> {
        #[derive(Deserialize)]
        struct Seat {
            status: String,
        }
        let seat = flight.hold_next_seat(&*self.session, None).await?;
        let start_time = Instant::now();
        let response =
            self.session.read_stale::<Seat>(&flight.address, "getSeat", [seat], self.max_staleness).await?;
        check_answer(
            "L2: a stale read of the client's own hold",
            &flight.address,
            response.result.status.as_str(),
            "held",
        )?;
        Ok(Sample::Measured(start_time.elapsed()))
    }
}

/// Returns the streams `hot_search`, `cold_search` and `own_search` of each site with a host, as `<stream>:<site>`.
pub(crate) async fn build_search_streams(
    options: &Options,
    placement: &Placement,
    target: &ClientTarget,
    workload: &Arc<Workload>,
) -> anyhow::Result<Vec<Stream>> {
    let mut site_urls = BTreeMap::<&str, Vec<String>>::new();
    for host in placement.nodes.iter().filter(|node| node.is_host()) {
        site_urls.entry(&host.site).or_default().push(host.url.clone());
    }
    let (site_count, config) = (site_urls.len() as f64, &workload.config);
    let compute_pace = |hold_pace| match hold_pace {
        Pace::Open { rate_per_second } => Pace::Open {
            rate_per_second: rate_per_second * f64::from(options.searches_per_hold) / site_count,
        },
        pace @ Pace::Closed { .. } => pace,
    };
    let run_id = generate_run_id();
    let address = placement.find_entities("Flight", &format!("own-{run_id}"), 1).await?.remove(0);
    let hold_count =
        config.estimate_max_calls(Pace::Open { rate_per_second: OWN_WRITE_RATE * site_count }, 1.0);
    let own_flight =
        Flight::prepare(&*target.connect(SETUP_TIMEOUT), address, run_id, 0, hold_count, None).await?;
    let own_flight = Arc::new(own_flight);

    let mut streams = Vec::new();
    for (site, urls) in site_urls {
        let site_target = ClientTarget::new(ClientConfig { urls, ..target.config.clone() }, None);
        let (timeout, max_staleness) =
            (config.timeout, Duration::from_millis(options.max_staleness_ms.get()));
        let open_session = move || {
            Rc::new(SearchSession {
                session: site_target.connect(timeout),
                max_staleness,
                observations: RefCell::default(),
            })
        };
        for (kind, pace) in [
            (SearchKind::Hot, compute_pace(config.hot_pace)),
            (SearchKind::Cold, compute_pace(config.cold_pace)),
            (SearchKind::Own, Pace::Open { rate_per_second: OWN_WRITE_RATE }),
        ] {
            let (workload, own_flight) = (workload.clone(), own_flight.clone());
            let search = move |session: Rc<SearchSession>| {
                let (workload, own_flight) = (workload.clone(), own_flight.clone());
                async move {
                    let result = match kind {
                        SearchKind::Hot => {
                            let index = rand::random_range(0..workload.hot_flights.len());
                            session.search_flight(&workload.hot_flights[index], index).await
                        }
                        SearchKind::Cold => {
                            let index = workload.choose_cold_index();
                            session.search_flight(&workload.cold_flights[index], index).await
                        }
                        SearchKind::Own => session.read_own_hold(&own_flight).await,
                    };
                    result.inspect_err(|error| workload.inspect_error(error))
                }
            };
            streams.push(Stream::new(
                &format!("{}{site}", kind.get_stream_prefix()),
                pace,
                open_session.clone(),
                search,
            ));
        }
    }
    Ok(streams)
}

#[derive(Clone, Copy)]
enum SearchKind {
    Hot,
    Cold,
    Own,
}

impl SearchKind {
    fn get_stream_prefix(self) -> &'static str {
        match self {
            Self::Hot => "hot_search:",
            Self::Cold => "cold_search:",
            Self::Own => "own_search:",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchTotals {
    pub searches_per_second: f64,
    /// The rate on each hot flight.
    pub hot_searches_per_second: f64,
    /// The divisor is the CPU time of all servers, that of the holds included.
    pub searches_per_core_second: Option<f64>,
}

impl SearchTotals {
    /// Returns `None` if the run had no searches.
    pub(crate) fn compute(report: &Report) -> Option<Self> {
        let [hot_rate, cold_rate] = [SearchKind::Hot, SearchKind::Cold].map(|kind| {
            let streams =
                report.streams.iter().filter(|stream| stream.name.starts_with(kind.get_stream_prefix()));
            streams.map(|stream| stream.goodput_per_second).sum::<f64>().abs()
        });
        let searches_per_second = hot_rate + cold_rate;
        let hot_flight_count =
            report.options["hot_entities"].as_f64().unwrap_or(1.0) * report.generator_count as f64;
        let search_count = searches_per_second * report.duration_seconds;
        (searches_per_second > 0.0).then(|| Self {
            searches_per_second,
            hot_searches_per_second: hot_rate / hot_flight_count,
            searches_per_core_second: report.usage.as_ref().map(|usage| search_count / usage.cpu_seconds),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rule_has_an_answer_that_breaks_it() {
        let previous = Observation { sequence: 10, taken_count: 5 };
        for (sequence, taken_count, min_count, expected_rule) in [
            (10, 5, 5, None),
            (14, 8, 6, None),
            (9, 5, 0, Some("L2")),
            (10, 6, 0, Some("L1")),
            (12, 4, 0, Some("L1")),
            (20, 10, 0, Some("L1")),
            (11, 6, 7, Some("L3")),
        ] {
            let violation = find_violation(Observation { sequence, taken_count }, previous, min_count, 9);
            assert_eq!(violation.map(|text| &text[..2]), expected_rule, "{sequence} {taken_count}");
        }
    }
}
