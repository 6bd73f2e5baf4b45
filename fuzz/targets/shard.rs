#![no_main]

libfuzzer_sys::fuzz_target!(
    // libFuzzer's hook aborts on any panic, even one of the Raft library's that a shard survives.
    init: drop(std::panic::take_hook()),
    |input: &[u8]| baton_fuzz::shard::run(input)
);
