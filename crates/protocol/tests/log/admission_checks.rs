use pindb_protocol::*;

use crate::harness::*;

/// Eight entities fill the log with commits of up to 12 KB during an outage of the object store.
#[test]
fn ordinary_commit_is_never_refused_right_after_its_admission_check() {
    for seed in 0..8_u64 {
        let config = LogWriterConfig { max_unarchived_mib: 1, ..LogWriterConfig::default() };
        let mut harness = Harness::start_with_config(5, config);
        harness.is_object_store_up = false;
        let (mut admitted_count, mut refused_count) = (0, 0);
        for index in 0..600_u64 {
            let random = (seed << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let (name, byte_count) = ((random % 8).to_string(), 1 + (random / 8 % 12_000) as usize);
            match harness.writer.check_admission(harness.now, &create_record(&name, 1, 1).key) {
                Ok(()) => {
                    let result = harness.try_append(&name, byte_count);
                    assert!(result.is_ok(), "seed {seed}: commit {index} got {result:?}");
                    admitted_count += 1;
                }
                Err(refusal) => {
                    assert!(matches!(refusal, AppendRefusal::Backlog { .. }), "seed {seed}: {refusal}");
                    refused_count += 1;
                }
            }
            harness.run_for(ms(2));
        }
        assert!(
            admitted_count > 100 && refused_count > 100,
            "seed {seed}: {admitted_count} and {refused_count}"
        );

        harness.is_object_store_up = true;
        harness.run_for(ms(2000));
        assert_eq!(harness.writer.check_admission(harness.now, &create_record("0", 1, 1).key), Ok(()));
    }
}
