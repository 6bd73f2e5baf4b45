# Releasing 0.4.0: upgrades, packages and the seal

## Status

True of 0.4.0, whose last change to the product is ef8b2f19. The other checks have entries of their own:

- [the record against the promises](release-0.4.0-checks.md), and [attacks on the new features](promises-of-0.4.0s-features.md);
- [the simulator's seeds](seeds-of-0.4.0.md), and [Kubernetes](kubernetes.md);
- [the figures](release-0.4.0-figures.md).

## What was run

All of it ran on one machine of 32 cores, at a load of 30 to 170, with data in memory. So no time here measures the product. Each check ran once on each commit that is named.

| Check | Commit | Result |
| --- | --- | --- |
| The full CI | 9ae0e75d | 2,863 of 2,865 tests passed. The two failures are [H801](bugs/H801-a-restarted-source-keeps-its-export.md), since fixed, and [T890](bugs/T890-balancing-in-a-test-of-overload.md), whose test was replaced |
| [A loaded roll](#the-roll) from 0.3.0, back, forward again, and the finalisation | ea70865d, dfcee0de, ef8b2f19 | All passed, over 626,000, 538,000 and 583,000 requests. The longest wait in a roll was 0.31, 0.16 and 0.39 s |
| What 0.1.0, 0.2.0 and 0.3.0 stored, killed with two migrations open | ea70865d, accb0e27 | All read back, with qcow2 chains and repositories: at the start, after finalising, and after a rebuild of the catalog |
| [0.3.0's interface](#what-a-script-for-030-sees) | ea70865d, accb0e27, dfcee0de | One break, which the changelog has |
| `make deny`'s checks | 4a4fc3ae, a6c59f49 | Passed, once it was told to accept that chrono is unmaintained. The advisories were a copy of 2027-01-01, since the machine can't fetch them |
| The suite of `make test-openstack`, on a binary that was built beforehand | ea70865d | 61 of 61 passed. The driver is 0.3.0's but for its number |
| [The package](#the-package) over 0.3.0's, back, and purged | 13884e76 | As the guides say |
| `drain.toml --load 0.25`, from that package | 13884e76 | No violation in 369,000 requests and 922 moves. At a load of 55 its write p99 was 0.11 s |
| `make demo` and the README's commands, in a fresh clone under `/tmp` with a space in its path | 13884e76 | Passed |
| `make package` in such a clone, and `demo.toml` from its package | e6392951 | Passed |
| `cargo install --git file://… --locked baton` | 9ae0e75d | It built, and `drain.toml --load 0.25` had no violation in 369,000 requests. At a load of 70 its write p99 was 2.0 s |
| `make seal-samples` | 317bbb15 | The samples' tests then passed four times of four |
| [The rehearsal](#the-rehearsal) | accb0e27, dfcee0de | **The first run failed** in its set-up. The second passed its set-up and 8 of its 11 trials, and **was stopped** for lack of time |

## The roll

Three controllers on etcd, four nodes of two shards and two drives, and three hosts began on the binary of a00b8763. The members were restarted one by one, as the guide shows.
Up to 15 disks each had four streams of writes, trims, zeroings and reads, of 512 bytes to 256 KiB, and every read was compared with a model. One migration stayed open throughout, and a worker backed one VM up every minute.

At each of 16 stages, twelve of them in the three rolls, the script took a snapshot, backed it up and restored it, reverted a volume, finished a migration that had begun before the last restarts, and read every disk whole.
Every second stage made a clone. The two releases' commands took turns at restoring, until the finalisation.

- Until then the cluster and every folder's label stayed at version 20, and 0.3.0 served beside ours and took each folder back. No frames were inspected.
- Afterwards 0.3.0 refused a controller's, a node's and an agent's folder. `host restart` dropped no connection.
- Last, all members were killed and rebooted. Every disk, kept snapshot and backup of a snapshot was then right. The scheduled backups were verified and one was restored, but they were not compared with the model.

## What a script for 0.3.0 sees

| Compared | Differences |
| --- | --- |
| The options, defaults and variables of 116 commands | `init` and `join` keep a reinstalled node's rack and cores |
| The exit codes and JSON fields of 126 calls (129 in the last run), 29 of which fail, with either release's command against either's cluster | At version 21, 0.3.0's `volume import` and `backup restore` exit with 2 |
| The OpenAPI schema | Additions only |
| Metrics' names, types and labels; `cluster.json`; the fields of a benchmark's report | Additions only |
| The example configs, with every key set | Both releases parse them. Those that 0.3.0's `init` wrote pass `check` |

These calls ran on a healthy cluster but for one dead node. So they don't reach most rows of the changelog's tables, which concern faults and full nodes.

## The package

It was installed in an overlay of the machine's root, with no systemd running. The configs survive an upgrade, the units pass `systemd-analyze verify`, and the hook ignores other guests.
A rollback and a purge both remove the hook. The package is refused beside a controller that runs at version 19, and accepted once that has stopped.

It lacked SIZING.md, to which INSTALL.md links, and the hook's checksum. Both are mended. lintian's other findings were left:

| Finding | Why |
| --- | --- |
| The hook is no conffile | It would stay after a rollback, and call a command that 0.3.0 lacks |
| `baton-virsh-migrate` fails `bash -n` | That does not run its `shopt -s extglob` |
| The archive uses zstd | Debian 12's dpkg reads that |
| The forms of the copyright file and the changelog, INSTALL.md among the documents, and `systemctl` in `prerm` | They matter only to Debian's own archive |

## The rehearsal

It ran from a package of the release's binary, on eight emulated machines.

**The first run,** at a load of 70 to 170, failed when both hosts' joins had timed out for 300 s. Its logs were not kept. Most likely the emulated etcd was starved:
in the second run it took 60% of its machine's one CPU, its reads took 150 to 280 ms, and joins and an undrain timed out for up to minutes before they passed.
0.4.0 asks no more of etcd than 0.3.0 did. Three idle controllers made 1,773 calls in 20 s against 1,702, and ten invitations 255 against 250.
Without emulation, each of three nodes was drained, restarted and undrained in 7 s, at version 21 with three controllers.

**The second run,** at a load of 30 to 120, passed both installations and the first eight trials, a migration by libvirt under AppArmor and a hypervisor's reboot among them.
It was stopped after 32 minutes, in the ninth, whose write beside a full disk had succeeded.
We looked into its machines during the maintenance day, repeated its undrain once, and tried one thing by hand: a connection of fio's, which does not reconnect,
outlived `systemctl reload` and `systemctl restart baton-host`, and its data was right.

## The samples

Before the seal, no sample had these, and each now has one: a backup with parity, masks of sectors and a rewind in a real store, the catalog's marks on a node, the packets of a vhost-user relay, and most variants of a handover's state.
The new store also has loose and promoted blocks. Records of new cells are pinned only by their encoding, since a checkpoint follows them at once. No real store among the samples has homes of five bytes, which need drives of many terabytes.

## What went wrong

- [H510](bugs/H510-a-test-hides-its-own-program.md) had never been fixed, and a space in the clone's path would have broken `make package` and `make test-openstack`.
- The first runs of the roll, the old data and Cinder's suite were given an older binary by mistake. They are not counted.

## What was not run

- `make test-openstack` itself, in a fresh clone, and its suite after ea70865d.
- The main job at its full load from the package or from `cargo install`.
- A roll under systemd, or under real guests. A roll from 0.1.0 or 0.2.0 through 0.3.0.
- The rehearsal's end: the recovery from a full disk, a power cut, and a controller's revocation.
- lintian on the last package.
