# Libraries

**Status:** current.

Baton's own code is for its own idea: the fence, failover and the store. Two rules narrow the choice
of library for the rest. The binary must build with Rust and gcc alone. And `core` and `store` must
run in the simulator, so nothing that they use may start a thread or read a clock behind their backs.

## Those with an entry elsewhere

| For | Libraries | Entry |
| --- | --- | --- |
| Consensus | `raft` | [failover](failover.md) |
| Connections, certificates, metrics ports | `mio`, `rustls`, `ring`, `rcgen`, `httparse` | [connections](connections.md) |
| The store | `io-uring`, `crossbeam-channel`, `postcard`, `roaring`, `lru`, `proptest` | [pure-log](pure-log.md) |
| The host agent | `slab`, `uzers` | [host-process](host-process.md) |
| Asking libvirt | `roxmltree`, `url` | [asking-libvirt](asking-libvirt.md) |
| The catalog and the API | `redb`, `prost`, `reqwest`, `axum`, `axum-server`, `utoipa`, `subtle` | [catalog](catalog.md) |
| The command line | `clap`, `clap_complete`, `comfy-table`, `indicatif`, `jiff`, `parse-size` | [operating](operating.md) |
| Processes and memory | `rustix`, `procfs`, `signal-hook`, `mimalloc` | [local-cluster](local-cluster.md) |
| Backups | `object_store`, `zstd`, `blake3`, `ring` | [backup-repository](backup-repository.md) |
| The benchmark | `hdrhistogram`, `rand_distr` | [benchmark](benchmark.md) |
| The model check | `stateright` | [simulator](simulator.md) |

## The rest

This list was written afterwards, from the code. It says what each is there for, and records no
comparison with its rivals.

| Libraries | For |
| --- | --- |
| `bytes` | One copy of a write's data, shared by the log, the store and the connections |
| `aegis` | The store's [keyed sums](fast-sums.md) |
| `crc-fast` | Each block's CRC-32C, and the CRC-64 that makes an id of a name |
| `rand`, `rand_pcg` | Random numbers from a seed, so that a run replays. `getrandom` gives real processes their seeds |
| `rustc-hash` | Maps with no random state, so that they too are the same in each run |
| `serde`, `serde_json`, `toml` | Messages, the API and configs |
| `thiserror` | Typed errors |
| `tracing`, `tracing-subscriber` | Logs. `slog` is there only because `raft` demands a logger, and is compiled out |
| `prometheus-client` | Metrics |
| `socket2`, `libc` | Socket options; `libc` for the few that `socket2` lacks, such as `TCP_INFO` |
| `rustls-webpki`, `x509-parser`, `pem` | Reading certificates, signing requests and their files |
| `neli` | Generic netlink, to the kernel's nbd driver |
| `clap_mangen` | The manual pages |
| `tokio`, `futures-util`, `async-trait`, `scopeguard` | The controller and the API's clients. No I/O request passes through async code |
| `parking_lot` | Locks with no poisoning to handle, in the controller, local clusters and the benchmark |
| `strum` | The names and lists of an enum's variants: a workload's events, the planted bugs, the simulator's acts |
| `rayon`, `cap` | The simulator: seeds on all cores, and counting memory |
| `tempfile` | Scratch folders |
