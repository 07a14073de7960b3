//! The simulation's determinism.

use std::process::Command;

fn read_log(seed: u64) -> Vec<u8> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pindb-fleet-simulation"));
    command.args(["--hosts", "6", "--sites", "3", "--no-faults", "--seed", &seed.to_string()]);
    let output = command.env("RUST_LOG", "debug").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stderr
}

#[test]
fn a_seed_replays_exactly() {
    let log = read_log(1);
    assert!(log == read_log(1));
    assert!(log != read_log(2));
}
