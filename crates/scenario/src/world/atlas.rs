//! Cities, the one-way times between them, and which city each node is in.
//!
//! The built-in world has two dozen cities. A packet between two of them takes a fixed time, plus a
//! time for each kilometre of great-circle distance, which is higher on routes where the cables
//! take detours.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::Deserialize;

use super::stake::Holder;
use super::table::read_csv;
use crate::scenario::Region::{self, Africa, Asia, Europe, NorthAmerica, SouthAmerica};
use crate::scenario::{Latency, ScenarioError};
use crate::time::{self, Micros};

struct City {
    name: &'static str,
    region: Region,
    latitude: f64,
    longitude: f64,
    /// The percentage of the top tenth of nodes by stake that are in this city, and the percentage
    /// of the other nodes.
    weights: [f64; 2],
}

const fn city(name: &'static str, region: Region, at: [f64; 2], weights: [f64; 2]) -> City {
    City { name, region, latitude: at[0], longitude: at[1], weights }
}

/// The cables from Europe to Asia pass through Singapore.
const SINGAPORE: City = city("Singapore", Asia, [1.3, 103.8], [2.0, 3.3]);

const CITIES: [City; 24] = [
    city("Frankfurt", Europe, [50.1, 8.7], [22.0, 23.0]),
    city("Amsterdam", Europe, [52.4, 4.9], [16.0, 23.0]),
    city("London", Europe, [51.5, -0.1], [13.0, 5.0]),
    city("Paris", Europe, [48.9, 2.4], [5.0, 4.0]),
    city("Prague", Europe, [50.1, 14.4], [10.0, 3.0]),
    city("Vilnius", Europe, [54.7, 25.3], [7.0, 4.0]),
    city("Stockholm", Europe, [59.3, 18.1], [3.0, 3.0]),
    city("Madrid", Europe, [40.4, -3.7], [0.0, 1.0]),
    city("Bucharest", Europe, [44.4, 26.1], [0.0, 1.0]),
    city("Secaucus", NorthAmerica, [40.8, -74.0], [5.0, 7.0]),
    city("Washington", NorthAmerica, [38.9, -77.0], [4.0, 2.0]),
    city("Chicago", NorthAmerica, [41.9, -87.6], [1.0, 3.0]),
    city("Dallas", NorthAmerica, [32.8, -96.8], [2.0, 5.0]),
    city("SaltLakeCity", NorthAmerica, [40.8, -111.9], [1.0, 3.0]),
    city("LosAngeles", NorthAmerica, [34.1, -118.2], [1.0, 2.0]),
    city("Mexico", NorthAmerica, [19.4, -99.1], [0.0, 1.5]),
    SINGAPORE,
    city("Tokyo", Asia, [35.7, 139.7], [5.0, 2.3]),
    city("HongKong", Asia, [22.3, 114.2], [1.0, 0.3]),
    city("NewDelhi", Asia, [28.6, 77.2], [2.0, 0.3]),
    city("SaoPaulo", SouthAmerica, [-23.6, -46.6], [0.0, 1.4]),
    city("Santiago", SouthAmerica, [-33.4, -70.7], [0.0, 0.6]),
    city("CapeTown", Africa, [-33.9, 18.4], [0.0, 1.1]),
    city("Johannesburg", Africa, [-26.2, 28.0], [0.0, 0.7]),
];

const WITHIN_A_CITY: Micros = 500;
const BETWEEN_CITIES: Micros = 1_500;

impl City {
    fn one_way(&self, to: &Self) -> Micros {
        if self.name == to.name {
            return WITHIN_A_CITY;
        }
        // The factors below are microseconds for each kilometre. Light in a straight fibre would
        // take 5.
        let direct = self.kilometres(to);
        let travel = match (self.region.min(to.region), self.region.max(to.region)) {
            (Europe, Asia) => 8.2 * (self.kilometres(&SINGAPORE) + SINGAPORE.kilometres(to)),
            (Europe, NorthAmerica) | (NorthAmerica, Asia) => 7.4 * direct,
            (Europe, Europe) | (Asia, Asia) => 11.5 * direct,
            (Asia | SouthAmerica, Africa) => 17.0 * direct,
            _ => 9.0 * direct,
        };
        BETWEEN_CITIES + travel as Micros
    }

    fn kilometres(&self, to: &Self) -> f64 {
        let (a, b) = (self.latitude.to_radians(), to.latitude.to_radians());
        let apart = (self.longitude - to.longitude).to_radians();
        let cosine = libm::sin(a) * libm::sin(b) + libm::cos(a) * libm::cos(b) * libm::cos(apart);
        6371.0 * libm::acos(cosine.min(1.0))
    }
}

/// The cities of one run.
pub(super) struct Atlas {
    pub cities: Vec<String>,
    pub one_way: Vec<Vec<Micros>>,
    from_file: bool,
}

/// A city's index in the atlas, and its region if that is known.
type Place = (usize, Option<Region>);

impl Atlas {
    pub fn new(latency: &Latency) -> Result<Self, ScenarioError> {
        match latency {
            Latency::World => Ok(Self::built_in(City::one_way)),
            Latency::Fixed(time) => Ok(Self::built_in(|_, _| *time)),
            Latency::File(path) => Self::read(path),
        }
    }

    fn built_in(time: impl Fn(&City, &City) -> Micros) -> Self {
        Self {
            cities: CITIES.iter().map(|city| city.name.to_owned()).collect(),
            one_way: CITIES.iter().map(|a| CITIES.iter().map(|b| time(a, b)).collect()).collect(),
            from_file: false,
        }
    }

    /// Reads a latency file. A round trip that is listed in only one direction is used for both.
    fn read(path: &Path) -> Result<Self, ScenarioError> {
        #[derive(Deserialize)]
        struct Row {
            from: String,
            to: String,
            rtt_ms: f64,
        }
        let mut rows: Vec<Row> = read_csv(path, &["rtt_ms", "from", "to"])?;
        let mut spellings = BTreeMap::new();
        for name in rows.iter_mut().flat_map(|row| [&mut row.from, &mut row.to]) {
            *name = spellings.entry(name.to_ascii_lowercase()).or_insert(name.clone()).clone();
        }
        let names: BTreeSet<_> = rows.iter().flat_map(|row| [&row.from, &row.to]).collect();
        let cities: Vec<String> = names.into_iter().cloned().collect();
        let index = |name: &String| cities.partition_point(|city| city < name);
        let mut listed = vec![vec![None; cities.len()]; cities.len()];
        for Row { from, to, rtt_ms } in &rows {
            if !(0.0..=120_000.0).contains(rtt_ms) {
                return Err(ScenarioError::file(path, format!("{from} to {to} takes {rtt_ms} ms")));
            }
            let one_way = time::from_ms(rtt_ms / 2.0);
            if listed[index(from)][index(to)].replace(one_way).is_some_and(|it| it != one_way) {
                return Err(ScenarioError::file(
                    path,
                    format!("{from} to {to} has two different times; keep one"),
                ));
            }
        }
        let time = |a: usize, b: usize| {
            listed[a][b].or(listed[b][a]).or((a == b).then_some(WITHIN_A_CITY)).ok_or_else(|| {
                ScenarioError::file(path, format!("no time from {} to {}", cities[a], cities[b]))
            })
        };
        let all = 0..cities.len();
        let one_way = all.clone().map(|a| all.clone().map(|b| time(a, b)).collect());
        Ok(Self { one_way: one_way.collect::<Result<_, _>>()?, cities, from_file: true })
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.cities.iter().position(|city| city.eq_ignore_ascii_case(name))
    }

    /// The city of this name.
    pub fn site(&self, name: &str) -> Result<Place, ScenarioError> {
        let region = CITIES.iter().find(|city| city.name == name).map(|city| city.region);
        let unknown = || {
            let known = self.cities.join(", ");
            ScenarioError::Invalid(format!("`{name}` is not a city of `network.latency`: {known}"))
        };
        Ok((self.find(name).ok_or_else(unknown)?, region))
    }

    /// Chooses a validator's city: its own if the stake file names one, or else a city in its
    /// region, or else any city. `draw`, from 0 to 1, and the built-in weights decide among the
    /// candidates.
    pub fn place(&self, holder: &Holder, top: bool, draw: f64) -> Result<Place, ScenarioError> {
        if let Some(name) = &holder.city
            && (self.from_file || holder.region.is_none() || self.find(name).is_some())
        {
            return self.site(name).map(|(city, region)| (city, holder.region.or(region)));
        }
        let column = usize::from(!top || holder.region.is_some());
        let candidates: Vec<_> = CITIES
            .iter()
            .filter(|city| holder.region.is_none_or(|region| region == city.region))
            .filter_map(|city| Some((self.find(city.name)?, city.region, city.weights[column])))
            .collect();
        let mut left = draw * candidates.iter().map(|&(_, _, weight)| weight).sum::<f64>();
        for (city, region, weight) in candidates {
            left -= weight;
            if left < 0.0 {
                return Ok((city, Some(region)));
            }
        }
        // The latency file has none of the built-in cities.
        Ok(((draw * self.cities.len() as f64) as usize, holder.region))
    }
}
