use super::*;

const BUSY: &str = r#"
    name = "busy"
    settle_s = 5
    [validators]
    stake = "zipf:1.5"
    [blocks]
    size = ["0B", "50kB", "1.5MB", "64KiB"]
    feed = "burst"
    [network]
    latency = "40ms"
    jitter_ms = 5
    top_link_mbit = 10000
    [protocol]
    fanout = 6
    [[fault]]
    from_slot = 4.5
    until_slot = 9
    disk = "old"
    pick = "hosts:0,2-3"
    external = true
    [[fault]]
    kind = "slow"
    delay_ms = 30
    pick = "region:asia"
    stake = 0.2
    [[fault]]
    kind = "equivocate"
    how = "tail"
    [[load]]
    times = 2
    from_slot = 3
    [[window]]
    name = "early"
    until_slot = 3
"#;

#[test]
fn an_empty_file_is_the_default_scenario() {
    assert_eq!(Scenario::parse("").unwrap(), Scenario::default());
}

#[test]
fn values_are_read_with_their_units_and_defaults() {
    let scenario = Scenario::parse(BUSY).unwrap();
    assert_eq!(scenario.blocks.size.0, [0, 50_000, 1_500_000, 65_536].map(Size));
    assert_eq!(scenario.network.latency, Latency::Fixed(40_000));
    assert_eq!(scenario.faults[0].kind, FaultKind::Crash { disk: Disk::Old });
    assert_eq!(scenario.faults[0].pick, Pick::Hosts(vec![0, 2, 3]));
    assert_eq!(scenario.faults[0].external_margin_ms, Some(1000.0));
    assert_eq!(scenario.faults[1].amount, Some(Amount::Stake(0.2)));
    assert_eq!(scenario.max_block_len(), 8_000_000);
}

#[test]
fn a_scenario_reads_back_as_it_was_written() {
    let scenario = Scenario::parse(BUSY).unwrap();
    assert_eq!(Scenario::parse(&scenario.to_toml().unwrap()).unwrap(), scenario);
    let json = serde_json::to_string(&scenario).unwrap();
    assert_eq!(serde_json::from_str::<Scenario>(&json).unwrap(), scenario);
}

#[test]
fn an_error_names_the_key_or_value_at_fault() {
    for (text, named) in [
        ("[[epoch]]\nfirst_slot = 0", "first_slot"),
        ("[[epoch]]\nfirst_slot = 25", "first_slot"),
        ("[[epoch]]\nfirst_slot = 5\njoin = 19", "join"),
        ("[[epoch]]\nfirst_slot = 5\nleave = 19", "leave"),
        ("[[fault]]\nkind = 'absent'", "absent"),
        ("slotz = 1", "`slotz`"),
        ("[protocol]\nfanin = 3", "`fanin`"),
        ("[network]\nlos = 0.1", "`los`"),
        ("[network]\nloss = 1.5", "`network.loss`"),
        ("[network]\nloss = nan", "`network.loss`"),
        ("[validators]\ncount = 1", "`validators.count`"),
        ("validators.cores = 0", "`validators.cores`"),
        ("blocks = { size = ['1kB', '2MB'], max = '1MB' }", "`blocks.max`"),
        ("blocks.max = '40MB'", "`blocks.max`"),
        ("[blocks]\nsize = \"40MB\"", "`blocks.size`"),
        ("[blocks]\nsize = [\"8 furlongs\"]", "`8 furlongs`"),
        ("[[fault]]\nkind = \"melt\"", "`melt`"),
        ("[[fault]]\nkind = \"pause\"\ndisk = \"old\"", "`disk`"),
        ("[[fault]]\nkind = \"equivocate\"\npps = 3", "`pps`"),
        ("[[fault]]\nkind = \"fork\"\ncount = 3", "`count`"),
        ("[[fault]]\nkind = \"weather\"\ncount = 3", "`count`"),
        ("[[fault]]\nkind = \"weather\"\nloss = 2.0", "`loss`"),
        ("[[fault]]\nkind = \"clock\"", "`step_ms`"),
        ("[[fault]]\nshare = 0.1\ncount = 3", "`share`"),
        ("[[fault]]\nkind = 'withhold'\nevery = 0", "`every`"),
        ("[[fault]]\nkind = 'garble'\nevery = 2", "`every`"),
        ("[[fault]]\nkind = 'jam'\ncount = 1", "`jam`"),
        ("validators.sybils = 20", "`validators.sybils`"),
        ("validators.sybil_stake = 0.1", "`sybil_stake`"),
        ("[[fault]]\nfrom_slot = 3\nuntil_slot = 2", "`until_slot`"),
        ("[[fault]]\npick = \"region:mars\"", "`mars`"),
        ("[[fault]]\nmargin_ms = 5", "`margin_ms`"),
        ("[[fault]]\nkind = 'reroute'", "`delay_ms`"),
        ("[[fault]]\nkind = 'reroute'\ndelay_ms = -1", "`delay_ms`"),
        ("[[fault]]\nkind = 'reroute'\ndelay_ms = 1\ncount = 3", "`count`"),
        ("validators.cpu_share = 0", "`validators.cpu_share`"),
        ("load = [{ from_slot = 1 }]", "`times`"),
        ("load = [{ times = -1 }]", "load 1: `times`"),
        ("load = [{ times = 2, from_slot = 25 }]", "`from_slot`"),
        ("load = [{ times = 2, lanes = [1] }]", "`lanes`"),
        ("load = [{ times = 8 }, { times = 8, from_slot = 3 }]", "`blocks.size`"),
        ("blocks.max = '1MB'\nload = [{ times = 2 }]", "`blocks.max`"),
        ("window = [{ name = 'a', until_slot = 26 }]", "window `a`: `until_slot`"),
        ("window = [{ name = 'a', lanes = [] }]", "`lanes`"),
        ("window = [{ name = 'a' }, { name = 'a' }]", "`name`"),
        ("blocks.client = 'heeding'\nfault = [{ kind = 'fork' }]", "`blocks.client"),
    ] {
        let error = Scenario::parse(text).unwrap_err().to_string();
        assert!(error.contains(named), "{text}: {error}");
    }
}

#[test]
fn overrides_replace_the_files_values_and_are_checked() {
    let overrides = Overrides {
        nodes: Some(7),
        block_size: Some(Size(32_000_000)),
        slots: Some(3),
        seed: Some(9),
    };
    let scenario = Scenario::default().with(overrides).unwrap();
    assert_eq!((scenario.validators.count, scenario.slots, scenario.seed), (7, 3, 9));
    assert_eq!(scenario.max_block_len(), 32_000_000);
    assert!(scenario.with(Overrides { slots: Some(0), ..Overrides::default() }).is_err());
}

#[test]
fn paths_are_relative_to_the_scenario_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.toml");
    std::fs::write(&path, "[validators]\nstake = \"file:data/s.csv\"").unwrap();
    let stake = Scenario::load(&path).unwrap().validators.stake;
    assert_eq!(stake, Stake::File(folder.path().join("data/s.csv")));
}

#[test]
fn every_scenario_that_the_project_ships_loads_under_its_own_name() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|it| it == "csv") || path.is_dir() {
            continue;
        }
        let scenario = Scenario::load(&path).unwrap();
        assert_eq!(path.file_stem().unwrap(), scenario.name.as_str());
        let has_equal_stakes = [
            "home-links",
            "jams-together",
            "no-centre",
            "policed",
            "real-lanes",
            "restart-at-the-limit",
            "small-committee",
            "small-third",
            "zones-after-a-storm",
        ];
        let stake = if has_equal_stakes.contains(&scenario.name.as_str()) {
            Stake::Equal
        } else if scenario.name == "one-city" {
            Stake::Zipf(0.7)
        } else {
            Stake::Mainnet
        };
        assert_eq!(scenario.validators.stake, stake);
    }
}

#[test]
fn a_size_may_be_a_plain_number() {
    let read = |size: &str| Scenario::parse(&format!("blocks.size = {size}")).unwrap();
    assert_eq!(read("200000"), read("'200kB'"));
    assert_eq!(read("[200_000, '1MB']"), read("['200kB', '1MB']"));
}
