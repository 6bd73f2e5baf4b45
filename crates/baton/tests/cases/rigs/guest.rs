//! One VM: sends NBD requests, keeps their record, and checks each answer against it.
//! Orders come on stdin, a line each. Events go to stdout, as JSON.
use std::collections::{HashMap, VecDeque};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc;
#[repr(C)] struct PollFd { fd: i32, events: i16, revents: i16 }
#[repr(C)] struct Ts { s: i64, n: i64 }
extern "C" { fn poll(f: *mut PollFd, n: u64, t: i32) -> i32; fn clock_gettime(c: i32, t: *mut Ts) -> i32; }
fn now() -> u64 { let mut t = Ts { s: 0, n: 0 }; unsafe { clock_gettime(1, &mut t) }; t.s as u64 * 1_000_000_000 + t.n as u64 }
fn s(t: u64) -> f64 { if t == INF { 1e12 } else { t as f64 / 1e9 } }
const INF: u64 = u64::MAX;
const K: u64 = 0x9E3779B97F4A7C15;
#[derive(Clone, Copy, Debug)]
struct Change { t0: u64, t1: u64, at: u32, n: u32, turn: u32, disk: u8, blank: bool, ok: bool, seen: bool, barred: u8 }
#[derive(Clone, Copy, Default)]
struct Floor { t: u64, holder: u32 }
#[derive(Clone, Copy, Default)]
struct Unit { floor: Floor, blank_until: u64, blanks: u32 }
struct Req { op: u16, id: u32, at: u32, n: u32, tq: u64, t0: u64, floors: Vec<Floor>, sweep: bool }
#[derive(Default)]
struct Conn { sock: Option<UnixStream>, dial: Option<mpsc::Receiver<Option<UnixStream>>>, dial_at: u64, out: Vec<u8>, sent: usize, marks: VecDeque<(usize, u64)>,
    inb: Vec<u8>, filled: usize, reqs: HashMap<u64, Req> }
struct Port { uri: String, conns: Vec<Conn>, due: u64, todo: Vec<(u32, u32)>, rest: u64 }
struct Turn { number: u32, ports: Vec<Port>, mode: u8, snap: Option<String>, sweeping: u16, wrote: bool, idle_said: bool, failed: bool }
struct Snap { t0: u64, t1: u64, floors: Vec<Vec<Floor>>, blanks: Vec<Vec<u64>>, first: usize, values: Vec<Vec<u32>> }
struct Vm { unit: usize, units: u32, tag: u64, disks: Vec<Vec<Unit>>, changes: Vec<Change>, open: Vec<u32>, won: u32, aborted: Vec<u32>, snaps: HashMap<String, Snap>,
    rng: u64, cookie: u64, broken: u32, count: [u64; 8], bytes: u64, worst: u64, depth: usize, iops: f64, read: u64, trim: u64, hot: u64, sizes: Vec<(u32, u64)>, slow_said: u64 }
fn dial(uri: &str) -> Option<UnixStream> {
    let (name, path) = uri.strip_prefix("nbd+unix:///")?.split_once("?socket=")?;
    let mut k = UnixStream::connect(path).ok()?;
    let mut b = [0u8; 18]; k.read_exact(&mut b).ok()?;
    let mut o = 3u32.to_be_bytes().to_vec(); o.extend(b"IHAVEOPT"); o.extend(7u32.to_be_bytes()); o.extend((name.len() as u32 + 6).to_be_bytes());
    o.extend((name.len() as u32).to_be_bytes()); o.extend(name.as_bytes()); o.extend([0, 0]); k.write_all(&o).ok()?;
    loop { let mut h = [0u8; 20]; k.read_exact(&mut h).ok()?;
        let kind = u32::from_be_bytes(h[12..16].try_into().unwrap());
        k.read_exact(&mut vec![0; u32::from_be_bytes(h[16..].try_into().unwrap()) as usize]).ok()?;
        if kind == 1 { k.set_nonblocking(true).ok()?; return Some(k) } else if kind >> 31 == 1 { return None } }
}
impl Vm {
    fn r(&mut self) -> u64 { self.rng ^= self.rng << 13; self.rng ^= self.rng >> 7; self.rng ^= self.rng << 17; self.rng >> 8 }
    fn broke(&mut self, p: &str, text: String) { self.broken += 1; if self.broken < 30 { println!("{{\"k\":\"broken\",\"promise\":\"{p}\",\"t\":{},\"text\":{text:?}}}", s(now())) } }
    fn seed(&self, id: u32, disk: usize, u: u32) -> u64 { (self.tag + ((disk as u64) << 56) + ((u as u64) << 28) + id as u64).wrapping_mul(K) | 1 }
    fn submit(&mut self, c: &mut Conn, turn: u32, disk: usize, op: u16, at: u32, n: u32, sweep: bool, snap: bool) {
        let tq = now(); self.cookie += 1;
        let (mut id, mut floors) = (0, vec![]);
        let span = at as usize..(at + n) as usize;
        if op == 0 { if !snap { floors = self.disks[disk][span].iter().map(|u| u.floor).collect() } } else if op != 3 {
            id = self.changes.len() as u32;
            let barred = if self.aborted.contains(&turn) { 9 } else if turn < self.won { 4 } else { 0 };
            self.changes.push(Change { t0: tq, t1: if barred > 0 { tq } else { INF }, at, n, turn, disk: disk as u8, blank: op != 1, ok: false, seen: false, barred });
            if barred == 0 { self.open.push(id); if op != 1 { self.disks[disk][span].iter_mut().for_each(|u| u.blanks += 1) } }
        }
        let flags: u16 = if op == 1 && id % 7 == 0 { 1 } else if op == 6 && id % 3 == 0 { 2 } else { 0 };
        c.marks.push_back((c.out.len(), self.cookie));
        c.out.extend(0x25609513u32.to_be_bytes()); c.out.extend(flags.to_be_bytes()); c.out.extend(op.to_be_bytes()); c.out.extend(self.cookie.to_be_bytes());
        c.out.extend((at as u64 * self.unit as u64).to_be_bytes()); c.out.extend((n * self.unit as u32).to_be_bytes());
        if op == 1 { let from = c.out.len(); c.out.resize(from + n as usize * self.unit, 0);
            for (i, b) in c.out[from..].chunks_exact_mut(self.unit).enumerate() {
                let mut w = self.seed(id, disk, at + i as u32);
                for x in b.chunks_exact_mut(8) { x.copy_from_slice(&w.to_le_bytes()); w = w.wrapping_add(K) }
                b[..8].copy_from_slice(&((id as u64) << 32 | (at + i as u32) as u64).to_le_bytes()); } }
        c.reqs.insert(self.cookie, Req { op, id, at, n, tq, t0: 0, floors, sweep });
    }
    /// The change can land no later than `t`.
    fn bound(&mut self, id: u32, t: u64) {
        let w = self.changes[id as usize]; if w.t1 != INF { return }
        self.changes[id as usize].t1 = t;
        if w.blank { for u in &mut self.disks[w.disk as usize][w.at as usize..(w.at + w.n) as usize] { u.blanks -= 1; u.blank_until = u.blank_until.max(t) } }
    }
    fn bound_all(&mut self, t: u64, f: impl Fn(&Change) -> bool) { for id in self.open.clone() { if f(&self.changes[id as usize]) { self.bound(id, t) } } }
    fn win(&mut self, turn: u32) { if turn > self.won { self.won = turn; self.bound_all(now(), |w| w.turn < turn) }
        if self.aborted.contains(&turn) { self.broke("wrong owner", format!("turn {turn} was aborted, and has won")) } }
    fn decode(&self, b: &[u8], disk: usize, u: u32) -> Option<u32> {
        let head = u64::from_le_bytes(b[..8].try_into().unwrap());
        if head == 0 { return (b.iter().fold(0, |a, x| a | x) == 0).then_some(0) }
        let id = (head >> 32) as u32; let (mut w, mut bad) = (self.seed(id, disk, u), 0);
        for x in b[8..].chunks_exact(8) { w = w.wrapping_add(K); bad |= w ^ u64::from_le_bytes(x.try_into().unwrap()) }
        (bad == 0 && head as u32 == u && (id as usize) < self.changes.len()).then_some(id)
    }
    fn answer(&mut self, t: &mut Turn, disk: usize, q: Req, err: i64, data: &[u8]) {
        let t1 = now(); let t0 = if q.t0 == 0 { t1 } else { q.t0 };
        self.count[q.op as usize] += 1; self.worst = self.worst.max(t1 - t0);
        if err != 0 || t1 - t0 > 1_000_000_000 && (t1 - t0 > 8_000_000_000 || t1 - self.slow_said > 20_000_000) {
            self.slow_said = t1;
            println!("{{\"k\":\"io\",\"turn\":{},\"disk\":{disk},\"op\":{},\"at\":{},\"n\":{},\"tq\":{},\"t0\":{},\"t1\":{},\"err\":{err}}}", t.number, q.op, q.at, q.n, s(q.tq), s(t0), s(t1));
        }
        if err != 0 { t.ports[disk].rest = t1 + 30_000_000; if q.sweep { if err == -1 { t.ports[disk].todo.push((q.at, q.n)) } else { t.failed = true } } }
        if q.id > 0 {
            let w = self.changes[q.id as usize];
            if err >= 0 || q.t0 == 0 { self.bound(q.id, t1) }
            let (a, z) = (q.at as usize * self.unit, (q.at + q.n) as usize * self.unit);
            if err == 1 && z - a <= 256 << 10 && a >> 20 == (z - 1) >> 20 && (a % 4096 == 0 && z % 4096 == 0 || a >> 12 == (z - 1) >> 12) && w.barred == 0 {
                self.changes[q.id as usize].barred = 14;
                if w.seen { self.broke("refused write", format!("EPERM to a write that was read: {w:?}")) } }
            if err == 0 {
                self.bytes += (z - a) as u64 * (q.op == 1) as u64;
                if w.barred > 0 { self.broke(if w.barred == 4 { "fenced write" } else { "wrong owner" }, format!("acknowledged although fenced: {w:?}")) }
                self.changes[q.id as usize].ok = true;
                if !t.wrote { t.wrote = true; println!("{{\"k\":\"wrote\",\"turn\":{},\"t\":{}}}", t.number, s(t1)); self.win(t.number) }
                for u in &mut self.disks[disk][q.at as usize..(q.at + q.n) as usize] { if w.t0 > u.floor.t { u.floor = Floor { t: w.t0, holder: if w.blank { 0 } else { q.id } } } }
            }
        }
        if q.op == 0 && err == 0 { for i in 0..q.n {
            let u = q.at + i; let b = &data[i as usize * self.unit..][..self.unit];
            let Some(id) = self.decode(b, disk, u) else { self.broke("foreign bytes", format!("disk {disk} unit {u} turn {} has bytes that nobody wrote there: {:02x?}", t.number, &b[..24])); continue };
            let w = self.changes[id as usize];
            if id > 0 { self.changes[id as usize].seen = true;
                if w.barred > 0 { self.broke(match w.barred { 4 => "fenced write", 9 => "wrong owner", _ => "refused write" }, format!("turn {} read a write that must not land: {w:?}", t.number)) } }
            if let Some(name) = &t.snap {
                let Some(snap) = self.snaps.get_mut(name) else { continue };
                let (f, old, blank) = (snap.floors[disk][u as usize], snap.values[disk][u as usize], snap.blanks[disk][u as usize]);
                snap.values[disk][u as usize] = id;
                let (s0, s1) = (snap.t0, snap.t1);
                if old != u32::MAX { if old != id { self.broke("bad snapshot", format!("{name} disk {disk} unit {u} was #{old} {:?}, and is #{id} {w:?} (turn {})", self.changes[old as usize], t.number)) } }
                else if id != f.holder && (if id == 0 { blank } else { w.t1 }) < f.t || id > 0 && w.t0 > s1 {
                    self.broke("torn snapshot", format!("{name} ({s0}..{s1}) disk {disk} unit {u} has #{id} {w:?}, after #{} {:?} (turn {})", f.holder, self.changes[f.holder as usize], t.number)) }
                continue;
            }
            let (f, x) = (q.floors[i as usize], self.disks[disk][u as usize]);
            if id != f.holder && (if id > 0 { w.t1 } else if x.blanks > 0 { INF } else { x.blank_until }) < f.t {
                self.broke("stale read", format!("turn {} read disk {disk} unit {u} (request {}+{}) in {}..{t1}: #{id} {w:?}, but at {} it was #{} {:?}", t.number, q.at, q.n, q.tq, f.t, f.holder, self.changes[f.holder as usize]));
            } else if q.tq > x.floor.t { self.disks[disk][u as usize].floor = Floor { t: q.tq, holder: id } }
        } }
    }
    /// One instant must fit all of a snapshot's blocks.
    fn instant(&mut self, name: &str) {
        let Some(snap) = self.snaps.get(name) else { return };
        let old = |d: usize, u: usize, id: u32| id == snap.floors[d][u].holder;
        let mut low = snap.t0;
        for (d, v) in snap.values.iter().enumerate() { for (u, &id) in v.iter().enumerate() { if id != u32::MAX && id > 0 && !old(d, u, id) { low = low.max(self.changes[id as usize].t0) } } }
        let mut bad = None;
        for w in self.changes[snap.first..].iter().take_while(|w| w.t0 < low).filter(|w| w.ok && w.t1 < low) { for u in w.at..w.at + w.n {
            let id = snap.values[w.disk as usize][u as usize];
            if id != u32::MAX && id > 0 && self.changes[id as usize].t1 < w.t0 { bad = Some(format!("{name} has a write sent at {low}, and lacks {w:?} at unit {u}")) } } }
        if let Some(text) = bad { self.broke("torn snapshot", text) }
    }
}
fn main() {
    let connections = if std::env::var_os("ONE_CONNECTION").is_some() { 1 } else { 2 };
    let a: Vec<u64> = std::env::args().skip(1).map(|x| x.parse().unwrap()).collect();
    let (nd, units) = (a[0] as usize, (a[1] / a[2]) as u32);
    let mut vm = Vm { unit: a[2] as usize, units, tag: a[3].wrapping_mul(K) >> 10, disks: vec![vec![Unit::default(); units as usize]; nd],
        changes: vec![Change { t0: 0, t1: 0, at: 0, n: 0, turn: 0, disk: 0, blank: true, ok: true, seen: false, barred: 0 }], open: vec![], won: 0, aborted: vec![], snaps: HashMap::new(),
        rng: a[3].wrapping_mul(K) | 1, cookie: 0, broken: 0, count: [0; 8], bytes: 0, worst: 0, depth: 8, iops: 100.0, read: 30, trim: 3, hot: 30, sizes: vec![(1, 1)], slow_said: 0 };
    let (tx, orders) = mpsc::channel::<String>();
    std::thread::spawn(move || { for l in std::io::stdin().lines() { tx.send(l.unwrap()).unwrap() } std::process::exit(0) });
    let mut turns: Vec<Turn> = vec![];
    let (mut said, mut late, mut last) = (now(), 0, now());
    let mut orphans: Vec<(u32, u32, usize, u64)> = vec![];
    loop {
        let t = now(); late = late.max(t - last); last = t;
        while let Ok(line) = orders.try_recv() {
            let w: Vec<&str> = line.split(' ').collect();
            let n = w.get(1).and_then(|x| x.parse::<u32>().ok()).unwrap_or(0);
            let at = turns.iter().position(|x| x.number == n);
            match w[0] {
                "set" => { vm.depth = n as usize; vm.iops = w[2].parse().unwrap(); vm.read = w[3].parse().unwrap(); vm.trim = w[4].parse().unwrap(); vm.hot = w[5].parse().unwrap();
                    vm.sizes = w[6..].iter().map(|x| { let (a, b) = x.split_once(':').unwrap(); ((a.parse::<u32>().unwrap() / vm.unit as u32).clamp(1, units), b.parse().unwrap()) }).collect() }
                "open" => turns.push(Turn { number: n, mode: 0, snap: (w[2] != "-").then(|| w[2].to_string()), sweeping: 9, wrote: false, idle_said: true, failed: false,
                    ports: w[3..].iter().map(|u| Port { uri: u.to_string(), conns: vec![Conn::default(), Conn::default()], due: t, todo: vec![], rest: 0 }).collect() }),
                "mode" => if let Some(i) = at { turns[i].mode = w[2].parse().unwrap(); turns[i].idle_said = turns[i].mode == 2 },
                "sweep" => if let Some(i) = at { let step = (512 << 10) / vm.unit as u32; turns[i].sweeping = w[2].parse().unwrap(); turns[i].failed = false;
                    for p in &mut turns[i].ports { p.todo = (0..units).step_by(step as usize).rev().map(|x| (x, step.min(units - x))).collect() } },
                "close" => if let Some(i) = at { let mut x = turns.remove(i);
                    for d in 0..nd { for c in 0..2 { for (_, q) in std::mem::take(&mut x.ports[d].conns[c].reqs) { vm.answer(&mut x, d, q, -2, &[]) } } } },
                "won" => vm.win(n),
                "fresh" => if let Some(i) = at { turns[i].wrote = false },
                "aborted" => { vm.aborted.push(n); vm.bound_all(t, |w| w.turn == n); let mut bad = None;
                    for w in vm.changes.iter_mut().rev().take(300_000).filter(|w| w.turn == n) { w.barred = 9; if w.ok || w.seen { bad = Some(*w) } }
                    if let Some(w) = bad { vm.broke("wrong owner", format!("aborted, yet acknowledged or read: {w:?}")) } }
                "snap0" => { let snap = Snap { t0: now(), t1: INF, floors: vm.disks.iter().map(|d| d.iter().map(|u| u.floor).collect()).collect(), blanks: vec![], first: vm.changes.len(), values: vec![vec![u32::MAX; units as usize]; nd] }; vm.snaps.insert(w[1].into(), snap); }
                "snap1" => { let x = vm.snaps.get_mut(w[1]).unwrap(); x.t1 = now(); x.blanks = vm.disks.iter().map(|d| d.iter().map(|u| if u.blanks > 0 { INF } else { u.blank_until }).collect()).collect() }
                "drop" => { vm.snaps.remove(w[1]); }
                "revert" => { vm.bound_all(t - 1, |_| true); let d: usize = w[2].parse().unwrap(); let t = now();
                    for (u, &id) in vm.snaps[w[1]].values[d].iter().enumerate() { vm.disks[d][u].floor = Floor { t, holder: id } } }
                _ => {}
            }
            println!("{{\"k\":\"done\"}}");
        }
        let (mut fds, mut wait) = (vec![], 3);
        for x in &mut turns {
            let mut changing = 0; let mut busy = 0;
            for d in 0..nd {
                let p = &mut x.ports[d];
                for c in &mut p.conns { if c.sock.is_none() {
                    if let Some(rx) = &c.dial { if let Ok(k) = rx.try_recv() { c.sock = k; c.dial = None; c.dial_at = t + 50_000_000 } }
                    else if t > c.dial_at { let (tx, rx) = mpsc::channel(); let u = p.uri.clone(); c.dial = Some(rx); std::thread::spawn(move || tx.send(dial(&u))); } } }
                p.due = p.due.max(t - 500_000_000);
                loop {
                    let flying: usize = p.conns.iter().map(|c| c.reqs.len()).sum();
                    let pick = vm.r() as usize % connections; let c = &mut p.conns[pick];
                    if c.sock.is_none() || t < p.rest || c.out.len() - c.sent > 64 << 20 { break }
                    if !p.todo.is_empty() && flying < 6 { let (at, n) = p.todo.pop().unwrap(); vm.submit(c, x.number, d, x.sweeping, at, n, true, x.snap.is_some()); continue }
                    if x.mode == 0 || flying >= vm.depth { break }
                    if vm.iops > 0.0 { if p.due > t { wait = 1; break } p.due += (vm.r() % 2000) * (1e6 / vm.iops) as u64 }
                    let mut k = vm.r() % vm.sizes.iter().map(|x| x.1).sum::<u64>();
                    let n = vm.sizes.iter().find(|x| if k < x.1 { true } else { k -= x.1; false }).unwrap().0;
                    let span = if vm.r() % 100 < vm.hot { vm.units.min(n + (512 << 10) / vm.unit as u32) } else { vm.units };
                    let mut at = (vm.r() % (span - n + 1) as u64) as u32;
                    let u = (65536 / vm.unit) as u32; if n >= u && vm.r() % 2 == 0 { at -= at % u }
                    let k = vm.r() % 100;
                    let op = if x.mode == 1 || k < vm.read { 0 } else if k < vm.read + vm.trim { [4, 6][vm.r() as usize % 2] } else { 1 };
                    if op == 1 && vm.r() % 200 == 0 { vm.submit(c, x.number, d, 3, 0, 0, false, false) } else { vm.submit(c, x.number, d, op, at, n, false, false) }
                }
                busy += p.todo.len();
                for c in &mut p.conns { let Some(k) = &mut c.sock else { continue };
                    changing += c.reqs.values().filter(|q| q.id > 0 || x.mode == 0).count(); busy += c.reqs.values().filter(|q| q.sweep).count();
                    if c.sent < c.out.len() { let t0 = now(); if let Ok(n) = k.write(&c.out[c.sent..]) { c.sent += n;
                        while c.marks.front().is_some_and(|m| m.0 < c.sent) { let m = c.marks.pop_front().unwrap(); c.reqs.get_mut(&m.1).unwrap().t0 = t0 }
                        if c.sent == c.out.len() || c.sent > 8 << 20 && c.sent > c.out.len() / 2 { c.out.drain(..c.sent); c.marks.iter_mut().for_each(|m| m.0 -= c.sent); c.sent = 0 } } }
                    fds.push(PollFd { fd: k.as_raw_fd(), events: if c.sent < c.out.len() { 5 } else { 1 }, revents: 0 }) }
            }
            if changing == 0 && !x.idle_said { x.idle_said = true; println!("{{\"k\":\"idle\",\"turn\":{}}}", x.number) }
            if busy == 0 && x.sweeping != 9 { x.sweeping = 9; if let Some(name) = &x.snap { vm.instant(name) } println!("{{\"k\":\"swept\",\"turn\":{},\"failed\":{}}}", x.number, x.failed) }
        }
        unsafe { poll(fds.as_mut_ptr(), fds.len() as u64, wait) };
        let mut fds = fds.iter();
        for x in &mut turns { for d in 0..nd { for i in 0..2 {
            if x.ports[d].conns[i].sock.is_none() || fds.next().unwrap().revents & !4 == 0 { continue }
            let mut c = std::mem::take(&mut x.ports[d].conns[i]);
            if c.inb.len() < c.filled + (256 << 10) { c.inb.resize(c.filled + (1 << 20), 0) }
            match c.sock.as_mut().unwrap().read(&mut c.inb[c.filled..]) {
                Err(e) if e.kind() == std::io::ErrorKind::WouldBlock => {}
                Ok(n) if n > 0 => { c.filled += n; let mut at = 0;
                    while c.filled - at >= 16 { let h = &c.inb[at..at + 16];
                        let (err, cookie) = (u32::from_be_bytes(h[4..8].try_into().unwrap()), u64::from_be_bytes(h[8..].try_into().unwrap()));
                        let Some(q) = c.reqs.get(&cookie).filter(|_| h[..4] == 0x67446698u32.to_be_bytes()) else { vm.broke("garbled", format!("a garbled answer {h:?}")); std::process::exit(1) };
                        let end = at + 16 + if q.op == 0 && err == 0 { q.n as usize * vm.unit } else { 0 };
                        if end > c.filled { break }
                        let q = c.reqs.remove(&cookie).unwrap(); c.marks.retain(|m| m.1 != cookie);
                        // What a dead agent had can't land after its successor's first answer.
                        if err == 0 && q.op != 3 && !orphans.is_empty() { let t = now(); orphans.retain(|&(id, turn, disk, since)| if turn == x.number && disk == d && q.tq > since { vm.bound(id, t); false } else { true }) }
                        vm.answer(x, d, q, err as i64, &c.inb[at + 16..end]); at = end }
                    if at > 0 { c.inb.copy_within(at..c.filled, 0); c.filled -= at } }
                _ => { let t = now(); for (_, q) in std::mem::take(&mut c.reqs) { if q.id > 0 { orphans.push((q.id, x.number, d, t)) } vm.answer(x, d, q, -1, &[]) } c = Conn::default() }
            }
            x.ports[d].conns[i] = c;
        } } }
        if vm.open.len() > 2000 || t - said > 1_000_000_000 { let ch = &vm.changes; vm.open.retain(|&id| ch[id as usize].t1 == INF); orphans.retain(|o| ch[o.0 as usize].t1 == INF) }
        if t - said > 1_000_000_000 { said = t;
            let oldest = turns.iter().flat_map(|x| &x.ports).flat_map(|p| &p.conns).flat_map(|c| c.reqs.values()).filter(|q| q.t0 > 0).map(|q| t.saturating_sub(q.t0)).max().unwrap_or(0);
            println!("{{\"k\":\"tick\",\"t\":{},\"reads\":{},\"writes\":{},\"blanks\":{},\"bytes\":{},\"worst\":{},\"oldest\":{},\"late\":{}}}", s(t), vm.count[0], vm.count[1] + vm.count[3], vm.count[4] + vm.count[6], vm.bytes, s(vm.worst), s(oldest), s(late));
            (vm.count, vm.bytes, vm.worst, late) = ([0; 8], 0, 0, 0) }
    }
}
