//! The calls that wait, and the connection that serves them.
//!
//! Callers write their own requests, and one thread connects and reads. An Answer goes only to the
//! calls that were in its Ask, which keeps Meridian's promise on the order of timestamps. The agent
//! has no state, so whatever is open when a connection ends is simply sent again on the next.
//!
//! A session belongs to the process that has made it. In the child of a fork, a write would be
//! answered to the parent, and any lock may be taken for good. So the child touches neither, and
//! makes a session of its own.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;
use std::{mem, process, thread};

use crate::pending::Slot;
use crate::wire::{self, Frame, Route};
use crate::{Error, MAX_COUNT};

// These bound what is open at the agent, so that it all fits into the socket's buffer and a write
// never has to block. Further calls gather here, and those for timestamps then share one Ask.
const MAX_ASKS: usize = 32;
const MAX_LOOKUPS: usize = 32;
const MAX_LOOKUP_BYTES: usize = 32 << 10;
const MAX_WAITING: usize = 1 << 17;
const RECONNECT_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct Session {
    pub(crate) path: PathBuf,
    process: u32,
    /// The session of a forked child. The parent never locks it, so a fork cannot leave it locked.
    successor: RwLock<Option<Arc<Session>>>,
    has_successor: AtomicBool,
    history: Arc<History>,
    state: Mutex<State>,
}

/// What a client has received, by which it judges later answers. A forked child inherits it.
#[derive(Default)]
struct History {
    /// It is 0 until the first Welcome.
    cluster: AtomicU64,
    highest: AtomicU64,
}

struct TimestampCall {
    count: u32,
    slot: Arc<Slot<u64>>,
}

struct Ask {
    calls: Vec<(u64, TimestampCall)>,
    /// The highest timestamp that had been received when this was sent.
    floor: u64,
}

struct Lookup {
    kind: u8,
    body: Vec<u8>,
    outcome: Vec<u8>,
    slot: Arc<Slot<Route>>,
}

/// Calls and Asks are numbered from one counter, and a lookup's number is also its serial.
#[derive(Default)]
struct State {
    history: Arc<History>,
    has_thread: bool,
    stream: Option<UnixStream>,
    is_up: bool,
    is_closed: bool,
    /// What a call that times out was waiting for.
    trouble: String,
    last_number: u64,
    // These two have yet to be sent, and the next two are open.
    gathered: BTreeMap<u64, TimestampCall>,
    queued: BTreeMap<u64, Lookup>,
    asks: HashMap<u64, Ask>,
    lookups: HashMap<u64, Lookup>,
    /// The number of holds on each timestamp.
    holds: BTreeMap<u64, usize>,
    reported: u64,
    is_checking: bool,
}

impl Session {
    pub(crate) fn start(path: PathBuf) -> Arc<Self> {
        let session = Self::new(path, Arc::default());
        drop(session.lock_with_thread()); // If this fails, the first call tries again.
        session
    }

    fn new(path: PathBuf, history: Arc<History>) -> Arc<Self> {
        let trouble = "it has not answered".into();
        let state = Mutex::new(State { history: history.clone(), trouble, ..State::default() });
        Arc::new(Self {
            path,
            process: process::id(),
            successor: RwLock::default(),
            has_successor: AtomicBool::new(false),
            history,
            state,
        })
    }

    /// Returns this process's session, which is the last, since an ancestor's ID can be used again.
    pub(crate) fn of_this_process(self: &Arc<Self>) -> Arc<Self> {
        if !self.has_successor.load(Relaxed) && !self.is_inherited() {
            return self.clone();
        }
        if let Some(successor) = &*self.successor.read().unwrap() {
            return successor.of_this_process();
        }
        let own = Self::new(self.path.clone(), self.history.clone());
        let mut successor = self.successor.write().unwrap();
        self.has_successor.store(true, Relaxed);
        successor.get_or_insert(own).clone()
    }

    /// Says whether this is a copy, in the child of a fork.
    pub(crate) fn is_inherited(&self) -> bool {
        self.process != process::id()
    }

    pub(crate) fn ask(self: &Arc<Self>, count: u32, slot: Arc<Slot<u64>>) -> Result<u64, Error> {
        if !(1..=MAX_COUNT).contains(&count) {
            let why = format!("ask for 1 to {MAX_COUNT} timestamps, not {count}");
            return Err(Error::BadInput(why));
        }
        let mut state = self.lock_with_thread()?;
        let call = state.admit()?;
        state.gathered.insert(call, TimestampCall { count, slot });
        state.flush();
        Ok(call)
    }

    pub(crate) fn look_up(
        self: &Arc<Self>,
        (kind, body): (u8, Vec<u8>),
        slot: Arc<Slot<Route>>,
    ) -> Result<u64, Error> {
        let mut state = self.lock_with_thread()?;
        let call = state.admit()?;
        state.queued.insert(call, Lookup { kind, body, outcome: Vec::new(), slot });
        state.flush();
        Ok(call)
    }

    pub(crate) fn withdraw(&self, call: u64) {
        let mut state = self.lock();
        state.gathered.remove(&call);
        state.queued.remove(&call);
        if state.lookups.contains_key(&call) {
            let mut frames = Vec::new();
            wire::push_frame(&mut frames, wire::CANCEL, call, &[]);
            state.write(&frames);
        }
    }

    pub(crate) fn hold(self: &Arc<Self>, timestamp: u64) {
        drop(self.lock_with_thread()); // If this fails, the next call reports the hold.
        let mut state = self.lock();
        *state.holds.entry(timestamp).or_default() += 1;
        state.flush();
    }

    pub(crate) fn release(&self, timestamp: u64) {
        let mut state = self.lock();
        if let Some(count @ 2..) = state.holds.remove(&timestamp) {
            state.holds.insert(timestamp, count - 1);
        }
        state.flush();
    }

    pub(crate) fn timed_out(&self, after: Duration) -> Error {
        let (path, trouble) = (self.path.display(), &self.lock().trouble);
        Error::Timeout(format!("no answer within {after:?} from the agent at {path}: {trouble}"))
    }

    /// No call is waiting, since each keeps its client open.
    pub(crate) fn close(&self) {
        let mut state = self.lock();
        state.is_closed = true;
        state.drop_connection();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Starts the session's thread if it has none. A process can lack threads for a while.
    fn lock_with_thread(self: &Arc<Self>) -> Result<MutexGuard<'_, State>, Error> {
        let mut state = self.lock();
        if !state.has_thread {
            let running = self.clone();
            let started =
                thread::Builder::new().name("meridian".into()).spawn(move || running.run());
            started.map_err(|why| Error::Refused(format!("cannot start a thread: {why}")))?;
            state.has_thread = true;
        }
        Ok(state)
    }

    fn run(&self) {
        while !self.lock().is_closed {
            let ended = self.serve();
            self.lock().take_back();
            match ended {
                Err(why) if why.kind() == io::ErrorKind::InvalidData => self.fail_all(&why),
                Err(why) => self.lock().trouble = format!("{why}: is `meridian agent` running?"),
                Ok(()) => return,
            }
            thread::sleep(RECONNECT_PAUSE);
        }
    }

    /// Returns `Ok` only if the client has been closed.
    fn serve(&self) -> io::Result<()> {
        let mut stream = UnixStream::connect(&self.path)?;
        // The standard library cannot make writes nonblocking and leave reads as they are.
        stream.set_write_timeout(Some(Duration::from_millis(1)))?;
        {
            let mut state = self.lock();
            if state.is_closed {
                return Ok(());
            }
            state.stream = Some(stream.try_clone()?);
            state.trouble = "it has not reached the cluster yet: see its log".into();
        }
        let mut opening = b"MRFL".to_vec();
        wire::push_frame(&mut opening, wire::HELLO, 0, &[]);
        // An agent that refuses us may have closed its end already. Its reason can still be read.
        let _ = stream.write_all(&opening);
        let mut stream = BufReader::new(stream);
        loop {
            let frame = Frame::read(&mut stream)?;
            match frame.kind {
                wire::ANSWER => self.take_answer(frame.serial, wire::number(&frame.body)?),
                wire::RESULT => self.take_result(frame.serial, &frame.body),
                wire::WELCOME => self.lock().welcome(wire::number(&frame.body)?)?,
                wire::ROSTER => self.lock().is_checking = false,
                wire::GOODBYE => return Err(wire::refusal(String::from_utf8_lossy(&frame.body))),
                _ => {} // A later agent may say more.
            }
            self.lock().flush();
        }
    }

    fn take_answer(&self, serial: u64, last: u64) {
        let mut state = self.lock();
        let Ask { calls, floor } = match state.asks.remove(&serial) {
            Some(ask) => ask,
            None => return,
        };
        self.history.highest.fetch_max(last, Relaxed);
        drop(state);
        let total: u64 = calls.iter().map(|(_, call)| u64::from(call.count)).sum();
        let first = last.saturating_sub(total - 1);
        let mut next = first;
        for (_, call) in calls {
            call.slot.fill(if first > floor {
                Ok(next)
            } else {
                Err(Error::WentBack(format!(
                    "time went back from {floor} to {first}: the cluster may have lost its state"
                )))
            });
            next = next.wrapping_add(call.count.into());
        }
    }

    fn take_result(&self, serial: u64, body: &[u8]) {
        let mut state = self.lock();
        if let Some(mut lookup) = state.lookups.remove(&serial) {
            lookup.outcome.extend(body.iter().skip(1));
            if body.first() != Some(&1) {
                state.lookups.insert(serial, lookup);
                return;
            }
            let cluster = self.history.cluster.load(Relaxed);
            drop(state);
            lookup.slot.fill(wire::route(cluster, &lookup.outcome));
        }
    }

    fn fail_all(&self, why: &io::Error) {
        let error = Error::Refused(format!("{}: {why}", self.path.display()));
        let mut state = self.lock();
        let gathered = mem::take(&mut state.gathered);
        let queued = mem::take(&mut state.queued);
        drop(state);
        gathered.values().for_each(|call| call.slot.fill(Err(error.clone())));
        queued.values().for_each(|lookup| lookup.slot.fill(Err(error.clone())));
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn admit(&mut self) -> Result<u64, Error> {
        if self.gathered.len() + self.queued.len() >= MAX_WAITING {
            let why = "too many calls are waiting: is the agent or the cluster down?";
            return Err(Error::Refused(why.into()));
        }
        Ok(self.next_number())
    }

    fn welcome(&mut self, cluster: u64) -> io::Result<()> {
        let ours = self.history.cluster.load(Relaxed);
        if ours != 0 && ours != cluster {
            return Err(wire::refusal(format!(
                "the agent now serves cluster {cluster}, not {ours}: check its --addr"
            )));
        }
        self.history.cluster.store(cluster, Relaxed);
        self.is_up = true;
        self.trouble = "the cluster has not answered it: see `meridian status`".into();
        Ok(())
    }

    fn flush(&mut self) {
        if !self.is_up {
            return;
        }
        let mut frames = Vec::new();
        let oldest = self.holds.range(1..).next().map_or(0, |(timestamp, _)| *timestamp);
        if oldest != self.reported && !self.is_checking {
            self.reported = oldest;
            self.is_checking = true;
            wire::push_frame(&mut frames, wire::CHECK, oldest, &[]);
        }
        while !self.gathered.is_empty() && self.asks.len() < MAX_ASKS {
            self.push_ask(&mut frames);
        }
        while !self.queued.is_empty() && self.has_room_for_lookup() {
            let (serial, lookup) = pop_first(&mut self.queued);
            wire::push_frame(&mut frames, lookup.kind, serial, &lookup.body);
            self.lookups.insert(serial, lookup);
        }
        self.write(&frames);
    }

    fn push_ask(&mut self, frames: &mut Vec<u8>) {
        let mut calls = Vec::new();
        let mut total = 0;
        while let Some(count) = self.gathered.values().next().map(|call| call.count) {
            if total + count > MAX_COUNT {
                break;
            }
            total += count;
            calls.push(pop_first(&mut self.gathered));
        }
        let serial = self.next_number();
        self.asks.insert(serial, Ask { calls, floor: self.history.highest.load(Relaxed) });
        wire::push_frame(frames, wire::ASK, serial, &total.to_le_bytes());
    }

    fn has_room_for_lookup(&self) -> bool {
        let open_bytes: usize = self.lookups.values().map(|lookup| lookup.body.len()).sum();
        self.lookups.len() < MAX_LOOKUPS && open_bytes < MAX_LOOKUP_BYTES
    }

    fn write(&mut self, frames: &[u8]) {
        let stream = self.stream.as_mut().filter(|_| self.is_up);
        if stream.map_or(false, |stream| stream.write_all(frames).is_err()) {
            self.drop_connection();
        }
    }

    /// Ends the connection, and so wakes its reader.
    fn drop_connection(&mut self) {
        self.is_up = false;
        if let Some(stream) = self.stream.take() {
            let _ = stream.shutdown(Shutdown::Both); // It fails only if that has happened already.
        }
    }

    /// Makes all that was open wait to be sent again, unless its caller has dropped its end.
    fn take_back(&mut self) {
        self.drop_connection();
        self.is_checking = false;
        self.reported = 0;
        let calls = self.asks.drain().flat_map(|(_, ask)| ask.calls);
        self.gathered.extend(calls.filter(|(_, call)| Arc::strong_count(&call.slot) > 1));
        for (serial, lookup) in self.lookups.drain() {
            if Arc::strong_count(&lookup.slot) > 1 {
                self.queued.insert(serial, Lookup { outcome: Vec::new(), ..lookup });
            }
        }
    }
}

/// `BTreeMap::pop_first` needs Rust 1.66. The map must not be empty.
fn pop_first<T>(map: &mut BTreeMap<u64, T>) -> (u64, T) {
    let first = *map.keys().next().expect("the map is empty");
    map.remove_entry(&first).expect("the key has just been seen")
}
