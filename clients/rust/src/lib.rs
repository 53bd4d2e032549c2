#![doc = include_str!("../README.md")]
#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod pending;
mod session;
mod wire;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt, iter};

pub use pending::Pending;
use session::Session;
pub use wire::{position_of, Replica, Route};

/// The most timestamps that one call can get.
pub const MAX_COUNT: u32 = (1 << 18) - 1;

/// Where the agent listens unless it is told otherwise.
pub const DEFAULT_SOCKET: &str = "/run/meridian-agent/agent.sock";

/// Why a call has failed. Each says more in words.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Error {
    /// No answer came in time.
    Timeout(String),
    /// A count or a key is out of range.
    BadInput(String),
    /// The agent or the cluster has refused the call, or too many calls are waiting.
    Refused(String),
    /// A timestamp was not new, so the cluster has lost its state. Stop it, and recover it.
    WentBack(String),
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Timeout(why) | Self::BadInput(why) | Self::Refused(why) | Self::WentBack(why)) =
            self;
        f.write_str(why)
    }
}

impl std::error::Error for Error {}

/// A connection to the agent. Clones share it, and it closes with the last of them.
///
/// The child of a fork gets a connection of its own at its first call.
#[derive(Clone)]
pub struct Client {
    owner: Arc<Owner>,
    timeout: Duration,
}

/// Ends the session's thread when it is dropped.
struct Owner(Arc<Session>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.of_this_process().close();
    }
}

impl Client {
    /// Connects in the background, now and whenever the agent has restarted.
    pub fn new(socket: impl AsRef<Path>) -> Self {
        let session = Session::start(socket.as_ref().to_owned());
        Self { owner: Arc::new(Owner(session)), timeout: Duration::from_secs(10) }
    }

    /// Connects to `$MERIDIAN_SOCKET`, or else to [`DEFAULT_SOCKET`].
    pub fn from_env() -> Self {
        let named = env::var_os("MERIDIAN_SOCKET").filter(|path| !path.is_empty());
        Self::new(named.map_or_else(|| DEFAULT_SOCKET.into(), PathBuf::from))
    }

    /// Returns a clone whose calls wait for this long. It is cheap enough for a single call.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { owner: self.owner.clone(), timeout }
    }

    /// Returns a timestamp above all that any client had received when this was called.
    pub fn timestamp(&self) -> Result<u64, Error> {
        self.request_timestamps(1).wait()
    }

    /// Returns consecutive timestamps, for work that is waiting now. Never keep one for later.
    pub fn timestamps(&self, count: u32) -> Result<Range<u64>, Error> {
        let first = self.request_timestamps(count).wait()?;
        Ok(first..first + u64::from(count))
    }

    /// Is [`timestamps`](Self::timestamps) without the wait, and gives the first. It asks at once.
    pub fn request_timestamps(&self, count: u32) -> Pending<u64> {
        Pending::new(self, |session, slot| session.ask(count, slot))
    }

    /// Returns the route to a key, usually from the agent's cache.
    pub fn locate(&self, key: &[u8]) -> Result<Route, Error> {
        self.request_route(key, None).wait()
    }

    /// Returns the route to a key, after a storage node has refused `failed` or could not be
    /// reached by it. The coordinator may not know better yet, so pause before each further try.
    pub fn relocate(&self, key: &[u8], failed: &Route) -> Result<Route, Error> {
        self.request_route(key, Some(failed)).wait()
    }

    /// Is [`locate`](Self::locate) or [`relocate`](Self::relocate) without the wait.
    pub fn request_route(&self, key: &[u8], failed: Option<&Route>) -> Pending<Route> {
        self.look_up(&position_of(key), failed)
    }

    /// Yields the routes of the keys from `start` up to `end`, or to the last if `end` is empty.
    /// An error is the last item.
    pub fn scan(
        &self,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Result<Route, Error>> + '_ {
        let limit = (!end.is_empty()).then(|| position_of(end));
        let mut next = Some(position_of(start));
        iter::from_fn(move || {
            let position = next.take().filter(|at| limit.as_ref().map_or(true, |end| at < end))?;
            let found = self.look_up(&position, None).wait();
            next = found.as_ref().ok().map(|route| route.end.clone()).filter(|end| !end.is_empty());
            Some(found)
        })
    }

    /// Asks garbage collection to spare the snapshot at a timestamp, until the result is dropped.
    pub fn hold(&self, timestamp: u64) -> Hold {
        let session = self.session();
        session.hold(timestamp);
        Hold { client: self.clone(), session, timestamp }
    }

    fn look_up(&self, position: &[u8], failed: Option<&Route>) -> Pending<Route> {
        Pending::new(self, |session, slot| session.look_up(wire::lookup(position, failed)?, slot))
    }

    fn session(&self) -> Arc<Session> {
        self.owner.0.of_this_process()
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Client").field(&self.owner.0.path).finish()
    }
}

/// Keeps the versions that a snapshot can see, until it is dropped. In the child of a fork, the
/// parent's holds hold nothing, and dropping them does nothing.
#[must_use = "the hold ends when this is dropped"]
pub struct Hold {
    client: Client,
    session: Arc<Session>,
    timestamp: u64,
}

impl fmt::Debug for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Hold").field(&self.client).field(&self.timestamp).finish()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if !self.session.is_inherited() {
            self.session.release(self.timestamp);
        }
    }
}
