//! The two ends of a call that has yet to be answered.

use std::future::Future;
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::sync::{Arc, Condvar, Mutex};
use std::task::{Context, Poll, Waker};

use crate::session::Session;
use crate::{Client, Error};

/// Where the session puts a call's outcome.
pub(crate) struct Slot<T> {
    state: Mutex<State<T>>,
    filled: Condvar,
}

struct State<T> {
    outcome: Option<Result<T, Error>>,
    waker: Option<Waker>,
}

impl<T> Slot<T> {
    /// Wakes the caller's task, which may run anything. So the session must not be locked.
    pub(crate) fn fill(&self, outcome: Result<T, Error>) {
        let mut state = self.state.lock().unwrap();
        state.outcome = Some(outcome);
        let waker = state.waker.take();
        drop(state);
        self.filled.notify_one();
        if let Some(waker) = waker {
            // A waker's panic must not end the session's thread. The hook has printed it.
            let _ = panic::catch_unwind(AssertUnwindSafe(|| waker.wake()));
        }
    }
}

/// A call that has been made. Await it, or [`wait`](Self::wait) for it. Dropping it withdraws it.
#[must_use = "dropping this withdraws the call"]
pub struct Pending<T> {
    client: Client,
    session: Arc<Session>,
    slot: Arc<Slot<T>>,
    /// The call's number in the session, until it has been answered.
    call: Option<u64>,
}

impl<T> Pending<T> {
    pub(crate) fn new(
        client: &Client,
        begin: impl FnOnce(&Arc<Session>, Arc<Slot<T>>) -> Result<u64, Error>,
    ) -> Self {
        let state = Mutex::new(State { outcome: None, waker: None });
        let slot = Arc::new(Slot { state, filled: Condvar::new() });
        let session = client.session();
        let call = begin(&session, slot.clone()).map_err(|error| slot.fill(Err(error))).ok();
        Self { client: client.clone(), session, slot, call }
    }

    /// The outcome belongs to the process that has made the call, even if it came before a fork.
    fn check_process(&self) -> Result<(), Error> {
        if self.session.is_inherited() {
            return Err(Error::Refused("this call was made before a fork: make it again".into()));
        }
        Ok(())
    }

    /// Blocks the thread, for up to the client's timeout.
    pub fn wait(mut self) -> Result<T, Error> {
        self.check_process()?;
        let timeout = self.client.timeout;
        let state = self.slot.state.lock().unwrap();
        let waited =
            self.slot.filled.wait_timeout_while(state, timeout, |state| state.outcome.is_none());
        let outcome = waited.unwrap().0.outcome.take();
        if outcome.is_some() {
            self.call = None;
        }
        outcome.unwrap_or_else(|| Err(self.session.timed_out(timeout)))
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let pending = self.get_mut();
        pending.check_process()?;
        let mut state = pending.slot.state.lock().unwrap();
        match state.outcome.take() {
            Some(outcome) => {
                pending.call = None;
                Poll::Ready(outcome)
            }
            None => {
                state.waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        if self.session.is_inherited() {
            return;
        }
        // The session may drop the slot under its lock, where a waker's destructor must not run.
        let waker = self.slot.state.lock().unwrap().waker.take();
        drop(waker);
        if let Some(call) = self.call {
            self.session.withdraw(call);
        }
    }
}
