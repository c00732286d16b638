use super::*;

fn world(text: &str) -> World {
    World::new(&Scenario::parse(text).unwrap(), 1).unwrap()
}

fn stake_share<'a>(world: &World, nodes: impl IntoIterator<Item = &'a Node>) -> f64 {
    nodes.into_iter().map(|node| node.stake).sum::<u64>() as f64 / world.total_stake() as f64
}

#[test]
fn each_share_of_mainnet_nodes_holds_its_share_of_the_stake() {
    let world = world("validators.count = 2000");
    for (nodes, stake) in stake::MAINNET {
        let held = stake_share(&world, &world.nodes[..(nodes * 2000.0) as usize]);
        assert!((held - stake).abs() < 0.005, "{nodes} of the nodes hold {held}");
    }
}

#[test]
fn the_built_in_world_has_the_real_ones_regions() {
    let world = world("validators.count = 2000");
    let expected = [(0.675, 0.735), (0.225, 0.165), (0.066, 0.092), (0.018, 0.003), (0.016, 0.005)];
    for (region, (nodes, stake)) in Region::ALL.into_iter().zip(expected) {
        let there = world.nodes.iter().filter(|node| node.region == Some(region));
        assert!((there.clone().count() as f64 / 2000.0 - nodes).abs() < 0.01, "{region}");
        assert!((stake_share(&world, there) - stake).abs() < 0.03, "{region}");
    }
}

#[test]
fn the_built_in_world_has_the_real_ones_latencies() {
    let world = world("validators.count = 1000");
    let pairs = (0..1000).flat_map(|leader| (0..1000).map(move |node| (leader, node)));
    let mut times: Vec<_> =
        pairs.map(|(l, n)| (world.one_way(l, n), world.nodes[l].stake)).collect();
    times.sort();
    let quantile = |q: f64| {
        let mut left = q * 1000.0 * world.total_stake() as f64;
        let reached = times.iter().find(|&&(_, stake)| {
            left -= stake as f64;
            left < 0.0
        });
        time::to_ms(reached.unwrap().0)
    };
    assert!((quantile(0.5) - 26.0).abs() < 8.0, "the median is {}", quantile(0.5));
    assert!((quantile(0.99) - 136.0).abs() < 8.0, "the p99 is {}", quantile(0.99));
}

#[test]
fn resampling_keeps_shares_of_stake_and_where_they_are() {
    let folder = tempfile::tempdir().unwrap();
    let (stakes, times) = (folder.path().join("stakes.csv"), folder.path().join("rtt.csv"));
    std::fs::write(&stakes, "stake,city,region\n10,Here,europe\n90,There,asia\n").unwrap();
    std::fs::write(&times, "from,to,rtt_ms\nHere,There,80\n").unwrap();
    let text = format!("validators = {{ count = 10, stake = 'file:{}' }}", stakes.display());

    let with_times = world(&format!("{text}\nnetwork.latency = 'file:{}'", times.display()));
    assert_eq!((with_times.one_way(0, 9), with_times.one_way(9, 0)), (40_000, 40_000));
    for world in [with_times, world(&text)] {
        let in_asia = world.nodes.iter().filter(|node| node.region == Some(Region::Asia));
        assert_eq!(in_asia.clone().count(), 5);
        assert!((stake_share(&world, in_asia) - 0.9).abs() < 1e-9);
    }
}

#[test]
fn the_top_tenth_get_the_top_links_and_clocks_are_off_within_the_bound() {
    let world = world("network = { link_mbit = 100, top_link_mbit = 900, clock_skew_ms = 50 }");
    let links: Vec<_> = world.nodes.iter().map(|node| node.link_mbit).collect();
    assert_eq!(links, [[900; 2].as_slice(), &[100; 18]].concat());
    assert!(world.nodes.iter().all(|node| node.clock_skew.abs() <= 50_000));
    assert!(world.nodes.iter().any(|node| node.clock_skew < 0));
}

#[test]
fn sites_put_each_host_in_its_city() {
    let scenario = Scenario::parse("network.sites = ['Tokyo', 'Paris']").unwrap();
    let world = World::new(&scenario, 3).unwrap();
    for (host, city) in ["Tokyo", "Paris", "Tokyo"].into_iter().enumerate() {
        assert!(world.nodes_on(host).all(|node| world.cities[world.nodes[node].city] == city));
    }
}

#[test]
fn sybils_come_last_split_their_stake_evenly_and_overstate_the_largest_link() {
    let world = world(
        "validators = { count = 200, sybils = 20, sybil_stake = 0.05 }
         network = { link_mbit = 1000, top_link_mbit = 10000 }",
    );
    let (honest, sybils) = world.nodes.split_at(180);
    assert!((stake_share(&world, sybils) - 0.05).abs() < 1e-9);
    assert_eq!(sybils, vec![sybils[0].clone(); 20]);
    assert_eq!((sybils[0].link_mbit, sybils[0].declared_link_mbit), (10_000, u32::MAX));
    assert!(honest.iter().all(|node| node.declared_link_mbit == node.link_mbit));
}

#[test]
fn sybils_stand_in_the_city_with_most_stake_of_the_world_or_of_their_region() {
    for (key, region) in [("", None), (", sybil_region = 'asia'", Some(Region::Asia))] {
        let world = world(&format!("validators = {{ count = 500, sybils = 1{key} }}"));
        let (sybil, honest) = world.nodes.split_last().unwrap();
        let stake_in = |city| stake_share(&world, honest.iter().filter(|node| node.city == city));
        let mut rivals = honest.iter().filter(|node| region.is_none() || node.region == region);
        assert!(rivals.all(|node| stake_in(node.city) <= stake_in(sybil.city)));
        assert_eq!(sybil.region, region.or(Some(Region::Europe)));
    }
}

const STAKES: &str = "stake,city,region\n70,Here,europe\n20,There,asia\n10,Here,europe\n";
const TIMES: &str = "from,to,rtt_ms\nHere,There,80\n";

fn world_of_files(stakes: &str, times: &str) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    let scenario = "validators.stake = 'file:stakes'\nnetwork.latency = 'file:times'";
    for (name, text) in [("stakes", stakes), ("times", times), ("scenario", scenario)] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let scenario = Scenario::load(&folder.path().join("scenario")).unwrap();
    World::new(&scenario, 1).map(|world| format!("{world:?}")).map_err(|error| error.to_string())
}

#[test]
fn files_from_a_spreadsheet_give_the_same_world() {
    let clean = world_of_files(STAKES, TIMES).unwrap();
    for stakes in [
        STAKES.replace("city,region", "City,Region"),
        STAKES.replace("10,Here", "10,here"),
        STAKES.replace('\n', ",note\r\n"),
        STAKES.replace(',', ";"),
        STAKES.replace(',', "\t"),
        STAKES.replace("europe", "Europe"),
        STAKES.replace("70", "17.5").replace("20", "5").replace("10", "2.5"),
        STAKES.replace("0,", "0000000000000000000,"),
        format!("Stakes in May\n\n{STAKES}"),
        format!("\u{feff},,\n{STAKES},,\n"),
    ] {
        assert_eq!(world_of_files(&stakes, TIMES).unwrap(), clean, "{stakes}");
    }
    assert_eq!(world_of_files(STAKES, &format!("{TIMES}THERE,here,80\n")).unwrap(), clean);
}

#[test]
fn files_that_could_be_misread_are_refused_with_the_cause() {
    let refusal = |stakes: &str, times: &str| world_of_files(stakes, times).unwrap_err();
    assert!(refusal(&format!("{STAKES}100,,\n"), TIMES).contains("the total of the others"));
    assert!(refusal(&STAKES.replace("city", "town"), TIMES).contains("no column `city`"));
    let with_semicolons = |stake| refusal(&STAKES.replace(',', ";").replace("70", stake), TIMES);
    assert!(with_semicolons("7.000").contains("line 2: `7.000` has two meanings"));
    assert!(with_semicolons("7,5").contains("line 2: `7,5` is not a plain number"));
    assert!(refusal("stake\n7,000\n20\n", TIMES).contains("line 2: it has more cells"));
    assert!(refusal("70\n20\n", TIMES).contains("no line names a column `stake`"));
    assert!(refusal(STAKES, &format!("{TIMES}Here,There,20\n")).contains("two different times"));

    let empty = tempfile::NamedTempFile::new().unwrap();
    assert!(Scenario::load(empty.path()).unwrap_err().to_string().contains("sets no key"));
}
